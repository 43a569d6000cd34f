# A cable listed from both ends counts twice if its ports are spelt in two ways

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. In a table of LLDP neighbours, `Eth1/33` and `Ethernet1/33` were two ports.

The cause: only rows with equal text were taken for one cable.

The fix: ports with the same numbers, of which one's stem begins the other's, are one port. Other mixed stems between
two switches are asked about.

The test is `both_ends` in `tests/importing/corpus/spellings.py`. [Reading on evidence](../reading-on-evidence.md) has the
design, its costs and the wrong guesses.
