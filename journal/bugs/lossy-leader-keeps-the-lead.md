# A leader behind a lossy link keeps the lead, and saving crawls

Kind: slow. Status: open.

Found by `python -m faults run slow --nodes 3 --seed 31`, on two cores. With 200 ms and 20% loss on the leader's node, saving fell from 96 results a second to about 4, and even the sound servers took 3 to 4 s an acknowledgement.
One partition saved nothing in the 120 s that the harness allows, so the run broke `resumes`. No acknowledged result was missing from a log that was read after it.

It depends on chance. The fault alone passed in all six further runs, whose slowest ten seconds saved:

| | Results |
| --- | --- |
| 0.5.0 | 17 and 177 |
| With marks before acknowledgements | 54 and 86 |
| With those turned off | 53 and 9 |

Cause: Enough heartbeats arrive for the leader to stay, and every commit crosses its link. A node hands the lead over only for a slow disk.

Fix: None was tried. A leader could yield when its peers reach each other much sooner than they reach it. Until then, stop that node.

Test: None shows it every time. The fault is `lossy_minority`.
