# In an earlier phase, a layout was not charged for the GPUs that it leaves idle

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 suspected it from reading. On 128 GPUs with a first phase of 96, `tp: 8, pp: 8` shrinks to 64 GPUs and `tp: 8` to 96. The first then trained 128 sequences a step and the second 192, yet they were compared by step time.

Cause: each replica keeps its batch in an earlier phase. For one layout that is the same for all wirings, and so decides nothing. Between layouts it is not.

Fix: a job that is taken in one of its layouts remembers its `rivals`. In each phase it gets the largest batch that any of them has, to the nearest whole micro-batch. A job with one layout is unchanged.

Test: `test_layouts_are_compared_for_the_same_work_in_every_phase` in `tests/simulate/test_no_special_layout.py`.

Cost: scores change only where a job's layouts shrink to unlike sizes.
