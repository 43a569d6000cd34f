# The screen misses part of the loss from missing trays

Kind: wrong answer. Status: open.

Found while tracing [a larger miss](screen-underrates-missing-trays.md), and repeated by the tester of the changed scores. A pick's own scores are final ones. But the search has too little reason to try more uplinks.

The case is eight racks of GB300s, running DeepSeek-V3 with `ep: 128`, on leaves that take three GPUs from every rack. Two racks lack their first tray, which lengthens the step by:

| Uplinks a leaf | `distributed_optimizer: false`: screen, fine | `true`: screen, fine |
| --- | --- | --- |
| 4 | 23.7%, 28.5% | 19.4%, 22.4% |
| 5 | 8.1%, 14.0% | 5.4%, 9.9% |
| 6 | 2.5%, 6.3% | 3.4%, 3.6% |
| 8 | 0.04%, 1.1% | 1.6%, 1.2% |

So the miss is larger without the distributed optimizer, but shows with it too. With one tray out, the stages agree within 0.2 points.

Cause: not traced. The earlier miss was where all-to-alls meet the all-reduce on the uplinks, and [the rule for that](../held-up-sends.md) is the first suspect.

Left to try: move one collective at a time to the drained GPUs, as was done then. No fix has been tried.

Test: `test_the_stages_agree_on_missing_trays_without_a_distributed_optimizer`, in `tests/simulate/test_hosts_out.py`, is an expected failure.
