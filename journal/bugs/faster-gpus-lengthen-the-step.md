# Under `fsdp`, GPUs that are twice as fast make the step 7% longer

Kind: wrong answer. Status: fixed.

Found in tests of scores. Random jobs then showed up to 20%.

Cause: scale-up time that computation did not hide came before the sends over the fabric, where it should run beside them.

Fix: a GPU that would outrun the scale-up link computes as fast as the weights come, so the pass is the same for any faster one.

The law still failed in the screen, by up to 3.4%, on jobs with two collectives in their passes. The share of time in which one is sent counted
computation that the other hid. It counts only computation during which no other is under way.

Test: `tests/attack/test_heavy_jobs.py`. The law held on 700 random jobs, within 0.1% in the screen and 0.5% in the fine stage.
Other jobs showed [another cause](sends-hold-up-all-to-alls-within-servers.md), and [a third](faster-gpus-lengthen-a-step-of-sends.md).

Cost: none.
