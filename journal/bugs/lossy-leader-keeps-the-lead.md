# A leader behind a lossy link keeps the lead, and saving crawls

Kind: broken promise. Status: fixed.

Found by `python -m faults run slow --nodes 3 --seed 31`, on two cores. With 200 ms and 20% loss on the leader's node, saving fell from 96 results a second to about 4, and even the sound servers took 3 to 4 s an acknowledgement.
One partition saved nothing in the 120 s that the harness allows, so the run broke `resumes`. No acknowledged result was missing from a log that was read after it.

It depends on chance. The fault alone passed in all six further runs, whose slowest ten seconds saved:

| | Results |
| --- | --- |
| 0.5.0 | 17 and 177 |
| With marks before acknowledgements | 54 and 86 |
| With those turned off | 53 and 9 |

Cause: Enough heartbeats arrive for the leader to stay, and every commit crosses its link. A node handed the lead over only for a slow disk.

Fix: A node times its calls to a majority, and adds that to the time of a sync. A leader [yields](../yielding-the-lead.md) if a majority's sums are under a quarter of its own.
Saving was still well below its usual rate during this fault, as the lossy node's server kept taking partitions back. It now [waits out a probation](../failing-over-with-the-election.md#probation).

Test: The fault `lossy_leader`, in `tests/faults/test_real_processes.py`, loses too few packets for an election, and waits for another leader. Without the fix none came in 120 s.
`tests/service/node/test_yielding.py` has the rule.
