# A leader keeps the lead behind a narrow link, or one that loses packets without delay

Kind: slowness. Status: fixed, and open for light loss.

Found by the author of [the rule for yielding](../yielding-the-lead.md), and reproduced on three real nodes under ten endless campaigns.

Cause: A node timed one small call to each peer, took the quickest majority of each round, and then the best of five rounds. A small call passes a narrow link quickly, and one of two calls nearly always escapes loss.

Fix: Each link is timed by itself, once a second, by the slowest of up to four echoes. The first has 32 KiB, and shrinks on a slow link.
A link is as slow as the least of its last three means over two rounds, or over ten if that is more. The rule that compares nodes is as it was.

Acknowledgements in 5 s, in single runs on three cores. Without a fault there were 800 to 990.

| Packets to the leader | Before | After |
| --- | --- | --- |
| 200 kB a second | 31 to 138, and it led throughout 30 s | It yielded after 12 s, and then 921 to 951. That run had one echo a round. |
| 20% lost | 462 to 698, and it led throughout 45 s | It began a handover after 10 s and again after 21 s. Meanwhile 201 to 322, and then 477 and 663. |
| 10% lost | | 574 to 766, and it led throughout 45 s |

On cores that other tests crowded, the narrow link moved the lead only after 39 s, probably since the peers were slow too.

Wrong guess: that one large echo would show loss. TCP mends a loss within a long message at once, so only about one echo in five stalled, and no lead moved at 15 or 20%. Means over ten rounds did not move it either.

Open: light loss leaves a link's mean under the 50 ms below which no leader yields. A lower limit was not tried, as sound links on busy cores took up to 30 ms.

Also open: in one run of the whole suite, at a load of 130 on 32 cores, `lossy_leader` waited 120 s for another leader in vain. The leader had logged one handover, after 14 s, and none later. It was not traced. As above, peers that are slow too are the likely reason.

Cost: Each node sends each peer 70 KiB a second, in four calls and four answers. A link that was down counts as slow for about ten rounds more.

Test: `tests/service/node/test_yielding.py`, with an expected failure for light loss. `python -m faults run narrow_leader` shows it on real nodes.
