# Heartbeats need a quorum

## The problem

A server that was cut from etcd's leader [kept partitions that it could not serve](bugs/three-networks-run-stalls.md). The record showed it. For 240 s that server refused most requests after 2.5 to 6 s,
while the other two saved in about 0.15 s. Their logs showed only partitions moved to even the shares, and they still relayed reads to it. So they held it to be alive.

Wrong guesses: that it needs all of CI's load (the first run alone on four shared cores stalled), that takeovers went back and forth (there were five), and that `d845793c` was to blame (it was `b43e847a`).
By the code, a run passed when a heartbeat landed just at the cut with its answer lost. The next one then needs a read, which fails.

## Options

Only the last was built.

| Option | |
| --- | --- |
| Confirm every heartbeat, as before `b43e847a` | Each costs a second copy and a move of the marks again, on every server. |
| Relay second copies through the third node | The server would go on serving. But it is a new route, and cures nothing for a node that can call nobody. |
| Stop beating once a read has failed | A read takes 2.5 s or more to fail, and the 2 s of silence begin only then. |
| Beat only after each round's read | [Slow servers would lose everything](overload.md). |
| **Confirm a heartbeat once the last read is 1 s old** | A healthy server pays nothing, and a slow one beats as it did before `b43e847a`. It does not matter which links are cut. |

## Figures

`python -m faults run network --seed=3`, with two old and two new runs at once on four cores. The last four new runs had less beside them.

| | Passed | Saving in all partitions after the cut, s | Sound servers given up, in the first three faults |
| --- | --- | --- | --- |
| Before | 1 of 6 | 34, and five times not until the link was mended | 9 in 505 s |
| After | 10 of 10 | 0.8, 1.1, 2.1, 5.0, 5.2, 7.6, 7.7, 10.4, 12.5, 20.8 | 13 in 709 s |

These times include waits for the harness's clients, which keep calling the cut server, to start a campaign in an idle partition.

## The other runs, under the same load

At `68bbb695`, 15 of the 17 tests of `tests/faults/test_real_processes.py` passed, four at a time on four cores. `three nodes` and `five nodes` broke `settled`, three times in all, and nothing else.

The checker was wrong. Each campaign had been cancelled, and held a user's design with fine and final scores but no screen. The best eligible screen trained for 47%, 67% and 90% more than that design,
so the service rightly did not re-check it. The checker looked for the best among screens alone. It now ranks such a design among them, by its fine scores. Both records were checked again, and not run again.

## Not done

Reads stall for 1.5 to 1.7 s when the leader dies. A guess from the code, not measured: if the survivors have applied different revisions, the marks cannot cover a poll's point until a new leader commits.
