# The screen misses part of the loss from missing trays

Kind: wrong answer. Status: fixed.

Found while tracing [a larger miss](screen-underrates-missing-trays.md), and repeated by tests of the changed scores. A pick's own scores are final ones. But the search has too little reason to try more uplinks.

The case is eight racks of GB300s, running DeepSeek-V3 with `ep: 128`, on leaves that take three GPUs from every rack. Two racks lack their first tray, which lengthens the step by:

| Uplinks a leaf | `distributed_optimizer: false`: screen, fine | `true`: screen, fine |
| --- | --- | --- |
| 4 | 23.7%, 28.5% | 19.4%, 22.4% |
| 5 | 8.1%, 14.0% | 5.4%, 9.9% |
| 6 | 2.5%, 6.3% | 3.4%, 3.6% |
| 8 | 0.04%, 1.1% | 1.6%, 1.2% |

So the miss is larger without the distributed optimizer, but shows with it too. With one tray out, the stages agree within 0.2 points.

Cause: we listed the fine stage's events, with 6 uplinks. While both stages' all-reduces share the uplinks, an all-to-all takes 6.8 ms beside 4.7 ms of computation. Beside one all-reduce it takes 3.4 to 4.4 ms, and is hidden.
The screen gave every send the all-reduce's mean pace, and so 4.65 ms, all hidden. It also let the stages' sends miss each other, though sends that outlast their computation always meet.

Fix: the last sends take at least as long as if only the joint part of the scatter held them up, at its full pace. That share follows from the healthy paces, and bounds take it to be 0, so they stay sound.
The screen now gives 27.2, 12.6, 7.1 and 0.2% in the first column, and 21.1, 8.6, 4.1 and 1.6% in the second. So up to 1.4 points are left, of 5.9.

| The joint share, from | The screen's step over the fine one's, in those eight cases |
| --- | --- |
| None, as before | -5.3 to 0.0% |
| The mix, less the lead | -3.5 to +1.1% |
| The same, with the others' late all-reduce | -0.8 to +2.1% |
| The scatter, less what sends leave free of the lead, which is kept | -1.5 to +1.0% |

At first the other stages' sends met in full. That made a job with one micro-batch 25% too slow, and one with no virtual stages 5.5%, which is still 3.7%.
On 300 random racks with missing trays that guided nothing, seven steps moved by over 0.5%. Six came closer, and one went from -0.6 to +1.6%. The root mean square fell from 1.39 to 1.35%, and the extremes stayed at -6.0 and +6.9%.
Of 300 bounds of teams 03, 04 and 08, none was unsound.

Test: `test_the_stages_agree_on_missing_trays_without_a_distributed_optimizer`, in `tests/simulate/test_hosts_out.py`.

Cost: nothing more is routed.
