# Faster GPUs make the screen's step longer where it mostly waits for pipeline sends

Kind: wrong answer. Status: open.

Found by the tester of the mended model. It is what remains of [one fault](faster-gpus-lengthen-the-step.md) and [another](sends-hold-up-all-to-alls-within-servers.md).
Of about 1,000 random jobs, three grew by over 1% in the screen, and at most by 6%. A case made for it grows by 14% on GPUs four times as fast.

Cause: with `pp_overlap`, sends are charged to the all-to-alls beside them. Faster GPUs raise that charge, and the longest path counts the sends again.
A smaller cause, of up to 1.5%: faster GPUs shorten the lead that hides the later stages' all-reduce.

Tried:

- No charge. The law then held on 795 jobs, but on team 09's front the screen became 8 points faster, and it was too fast already.
- A charge of at most the sends' time for as many bytes as the all-to-all has. It does not bind. A quarter of that leaves 5%, and has no reason.

The law is not exact in the fine stage either. From 2,000 to 4,000 TFLOP/s the same case grows by 2.5% there, probably because transfers that start sooner meet others.

Test: `test_faster_gpus_do_not_lengthen_a_step_that_waits_for_its_sends` in `tests/attack/test_heavy_jobs.py`, expected to fail.
