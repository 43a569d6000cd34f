# Checking 0.6.0's promises from outside

A checker who wrote none of the service listed what the requirements and the manual promise, recorded clients' requests while nodes failed under load, and held
the record against each promise. No result was lost, saved twice or missing from a front. It found one wrong answer, which is fixed, and one fault of availability, which is open.

## What the record lacked

[`validation.history`](../validation/history/README.md) knew the stage `final`, but sent no cursor, question or `close`, and read no pick. It now checks these too:

| Promise | The check |
| --- | --- |
| `true_cursors` | Streams, fronts and statuses give one cursor to one prefix. A true one is accepted, and one with another digest is not. A restored backup accepts exactly those whose prefix it holds. |
| `picks` | The pick is a saved result that passes the filters and has not failed. At a GPU price, no known result of its stage surely trains for less. |
| `settled` | A settled pick has final scores. None is settled while its campaign runs. A standing is fresh, and a finished campaign's own question is settled. |
| `challengers` | At a settled standing's prefix, every wiring that would win within the gap has the next stage's scores, or ties with one that has |
| `verdicts`, `bills` | The verdicts have every known final result and failed re-check. A bill adds up to its wiring's cost. |
| `closing` | A closed campaign saves nothing |

Ten more lies test those checks. In a run without faults, all the lies were caught but one of the new. That one was no lie in that record, as the finalist that it
removed could not have won by 0.1%. It now removes them all, and is caught.

## The runs

All ran on one machine, with real workers, TLS and a network namespace for each node. Every run is listed. Commits are those of the service's source.

| Commit | Nodes | Seed | Faults | Requests | Results | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `4eb7ae08` | 3 | 601 | 13 mixed, without the new checks | 4,495 | 4,594 | Held |
| `4eb7ae08` | 3 | 602 | 11 mixed | 5,974 | 6,913 | Held, but only two requests to settle a question succeeded. Buyers who ask about ended campaigns were then added. |
| `9b6595c9` | 5 | 603 | 29 mixed | 8,710 | 9,632 | **`settled` broken** |
| `9b6595c9` | 3, then 5 | 604 | 30, with storms | 15,726 | 20,557 | **`resumes` broken** |
| `9b6595c9` | 5 | 605 | Two nodes reach only the leader for 75 s | 5,396 | 7,709 | Held, after the checker's first mistake below |
| `11d0f386` | 5 | 603 | 26 mixed | 7,075 | 10,697 | Held, after its second |
| `11d0f386` | 3 | 606 | None, and then the lies | 3,581 | 9,582 | Held |
| `11d0f386` | 3 | 607 | 25 mixed | 7,246 | 10,857 | Held |
| `11d0f386` | 5 | 608 | 26 of links, disks, members and processes | 7,358 | 12,607 | Held |
| `cb610879`, the last change | 3 | 609 | 27 mixed | 6,990 | 11,136 | Held |
| `cb610879` | 5 | 610 | 24 mixed | 7,597 | 11,391 | Held |
| `cb610879` | 3 | 611 | 24 of nodes and processes | 5,872 | 6,552 | Held |

## What was found

- **A pick was called settled with only fine scores,** in 2 of that run's 79 settled picks. The standing and the pick came from different prefixes.
  That is [fixed](bugs/settled-vouches-for-other-results.md), and none of 226 did it in the six later runs under faults. The race is rare, so its own test is the stronger evidence.
- **A node of five that reaches only the leader answers 503.** That is [open](bugs/node-that-reaches-only-the-leader-serves-nobody.md), and new in this release. The fault is unchanged, and the runs after it did not include it.
  The guess that such a node would also keep its partitions, and stall their campaigns, was wrong.
- The manual said that every long answer is compressed. A question's progress never is, which three records showed. The manual and the check now say so.

The checker was wrong twice. Each time it was mended by the manual's words, and the same record was judged again. Nobody else has reviewed those two changes.

1. It refused an archive by a bare position that left out one of the search's own final results. The API allows that, since those stay as verdicts. A cursor must still cover everything.
   That record does not say which of the two was sent, though a cursor was unlikely. Later ones do.
2. It took a whole front for a wrong list of new members. An archived campaign answers an old cursor so, with an `after` of 0. A live one must still accept it.

## Eight teams at once

On `6c44ec7d`, five nodes and 11 evaluators shared 12 cores, four of which also ran other checks at first. `benchmarks/teams/` 01 to 08 ran at once, with 5,000 evaluations each.
The leader was rebooted after half of the screens, and again once half of the campaigns were done. It was down for 10 s, and all nodes served again 19 s and 16 s after its death.

| Team | Fine | Final | Core-seconds | Done after, s |
| --- | --- | --- | --- | --- |
| 01 | 830 | 19 | 447 | 468 |
| 02 | 391 | 17 | 213 | 266 |
| 03 | 919 | 19 | 1,166 | 733 |
| 04 | 549 | 18 | 1,180 | 728 |
| 05 | 665 | 20 | 511 | 526 |
| 06 | 838 | 19 | 857 | 685 |
| 07 | 374 | 15 | 359 | 412 |
| 08 | 862 | 17 | 1,031 | 711 |

Each saved exactly 5,000 screens, with no failed result and no disagreement. Each then settled a later question, with 4 to 31 more scores. Every `audit` was exact, before that and after.
The record, of 8,923 requests and 45,667 results, keeps every promise that it tests.

A mistake in the driving script had two effects. No pick was read while those campaigns ran. And the script ended before its last reads, which killed the nodes. They were started again on
their disks, and those reads of every server were added to the same record. A rehearsal with 150 evaluations did read picks throughout, and held. It was cut off with four campaigns unfinished.

## What was not checked

- The eight teams were not run again after `6c44ec7d`, so not with the fixes to settled picks, the handover of the lead, or archiving.
- A pick without a GPU price is checked only for its filters, its stage and being saved. Time lost to failures is bounded, not worked out. Power filters, the shortlist's roles, proposals as picks,
  and picks in the commands, the Python client and the pages are not checked. Nor is the list of challengers where it is cut at 300.
- No restored cluster saved new results, so a real fork's cursors were not offered, only forged ones.
- A reboot here kills the processes and drops the marks. No unsynced write was lost, and there were no slow disks, lossy links, clock jumps, full stores or upgrades. What workers are told is not recorded.
  The [fault harness](../faults/README.md) and the tests cover those.
- `audit --rescore`, limited workers' tokens, separate machines, and any etcd but 3.4.
