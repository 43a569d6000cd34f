# A fault run stalled after network faults, and its record fails the checks

Kind: broken promise. Status: open.

At `e7367ab`, `test_promises_are_kept[three networks]` failed once. The same service code had passed it in the run before.

After the leader's minority could be called but not call, saving took 12.9 s to resume in all partitions. After the leader was cut from one follower it took 30.7 s, and then kept pausing for up to 5.5 s.
The record has two stalls of 120 s, one waiting for saving and one for a final log, which break `resumes`. The checker reported `durable` 6,488 times, and `stored_score`, `exact_fronts`, `fresh_reads`, `exact_counts` and `whole_streams` among others.

The cause is not known. The reports that we read compare answers with empty logs, so the stalls may have kept the run from reading some campaigns' final logs. That is a guess: **a loss is not ruled out.**

The test is unchanged, and was not run again.
