# A row whose ports stand under other titles was bought as one cable

Kind: wrong answer. Status: fixed.

Found in tests of clients. Rows of uplinks gave four ports each, under `First Port` and `Last Port`, `Port Range`, `Ports used`, or `Link 1` to `Link 4`.
The bill had 160 cables of 256 and no note, so a 1:1 fabric was scored as 4:1.

Cause: Those columns are not read as ports, so each row was one cable. The check of unread columns judged each alone, and knew only counts and a few kinds of range.

Fix: A row without ports or a quantity is asked about if its unread cells name over two ports in all, or one cell names two. A port is a name like a switch's, such as `swp17`, or any number under a title with the word port.
For two in a cell, the row must be the only one of its two devices. Plain lists are exempt. A first version asked about any row, and so refused labels such as `swp33 to swp1` that 0.4.0 read.
It also took racks such as `E1/4` and a `Port Type` for ports. Tests of this change found those.

Tests of clients then found that `Uplink 1` and `Uplink 2` were read as one cable's ends, though `Uplink 3` followed. Such a third column is now asked about.
[Three forms](a-row-s-number-of-cables-is-guessed.md) are still read as one cable.

Test: `tests/importing/corpus/unread_ports.py`.

Cost: A sound row without ports, alone of its pair, that has both of its ports in one note, as in `swp17 to swp1`, needs `skip_columns`.
