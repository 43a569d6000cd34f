# An order of over 640 KiB is saved without its layout

Kind: a broken promise. Status: open, and now needs about twice as many links.

A model that read 0.8.0 found it. A result must fit one commit, so a larger layout is dropped. Each export then solves the order again, says so in a note, and on another machine may get another order.

| Wiring of 131,072 GPUs, with `benchmarks/16k-parts.yaml` | Links | Layout in 0.8.0 |
| --- | --- | --- |
| `rail-optimized` | 233,792 | 4.8 kB |
| `multi-plane` | 467,464 | 9.1 kB |
| `hpn` | 361,600 | 16.6 kB |
| A cable list with 131,072 random links between its leaves | 262,144 | 186 kB |

So no regular wiring comes near, and the guess that shuffles would do it was wrong. It takes a user's list with about 450,000 irregular links.
The links' lengths were 55% of that last layout. They were sorted by the pair of racks, which tells nothing if each pair has one link. They are now sorted by the distance between the racks first, and take next to no room. Layouts of 0.8.0 are read as before. A higher level of compression gained only 13%, and is not used.

Left: a list with about a million irregular links. The cure is to store such a layout in parts, as a large cable list is. The partition would have to write those before the result, and archives, backups and new quotes to carry them. That was not built.

Tests: `tests/fabric/test_large_layouts.py`, of which the last is expected to fail.
