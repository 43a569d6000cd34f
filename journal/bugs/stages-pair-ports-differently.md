# Under `port_pairing: best` and ECMP, the stages break ties differently

Kind: wrong answer. Status: fixed.

Found in tests of scores. On dual top-of-rack leaves, each with four uplinks to seven spines, the screen gave 3.489 s and the final stage 4.922 s.

Cause: the screen shares traffic among equally good pairings of ports. The fine stage gave every message the first, unless the leaves had a direct link.
That was [chosen on twin leaves](../routing.md), where all pairings have the same paths. Elsewhere two pairings of equal length can have very unlike numbers of paths.

Fix: messages take equal pairings in turn, except from twins to twins. The final step is now 3.466 s. Letting the screen take the first would have cost it its symmetries.

The most that the fine step was over the screen's, on about 38 such wirings each:

| Ports of a GPU | 2 | 4 | 8 |
| --- | --- | --- | --- |
| Always the first pairing | 1.49 | 1.94 | 2.11 |
| Each port takes its partners in rotation | 1.06 | 1.15 | 1.79 |
| Each turn takes the pairs that are furthest behind their mean use (kept) | 1.06 | 1.04 | 1.02 |

Test: `test_messages_take_turns_where_equal_pairings_have_unlike_paths`, in `tests/attack/test_planes.py`.

Cost: with eight ports, those screens and fine scores took 0.4 s before and 0.8 s after, on a shared machine. Large clusters were not timed.
