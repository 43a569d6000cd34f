# A few draws that agree by chance claim no error

Kind: wrong answer. Status: fixed.

Found in tests of answers. One server sends to another across two leaves, and the step is 0.2533 s by hand. Two pairs of 16 got a final score of 0.2600 s, with an error of 0. Two of 399 small textbook builds were 1.5 and 3% too fast.

Cause: the allowance for draws that agree was a share of what the placement costs. That is 0 if the first four all equal the packed step, so no more were drawn.

Fix: a placement gets at least 32 draws, within 1 s of counted work. Large jumps between placements need few servers or flows, and draws are then cheap.
An outcome of chance 1/4 is now missed once in 10,000 scores, where it was once in three. One of chance 1/20 is still missed once in five.
With 48 draws, none of 240 final scores of small builds was over four errors from the mean of its four, where three had been.

Replays had the same fault: one that corrected nothing by chance asked for no other. Packed runs and failures now replay three seeds, within their work.
The resilience of eight wirings that differ only in idle switches then spanned 0.0035, where it was 0.0071.

The fine stage made one to three draws, and had the same fault. We drew each placement 96 times for 50 random wirings with jobs on 1 to 32 servers, and cut the draws into samples.
A miss is a sample whose mean is over four of its errors off, and moves the score by over 0.3%:

| Draws | 3 drained, 2 scattered | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| Misses | 240 of 4,000 | 23 of 1,200 | 3 of 600 | 0 of 300 |
| The worst moves the score by | 8.1% | 6.7% | 0.6% | |

So it now draws until it has placed 256 busy servers, and at most 32 times. Plain traffic counts only the GPUs that send or receive, by their bytes, since two servers of a large cluster are as lucky as two of a small one.
With 512 the scores of 128 to 512 GPUs took half as long again or more, and 153 textbook builds came no nearer their final scores.
An error in proportion to exposed communication was rejected on paper: large clusters average their luck, and would all tie.

Test: `test_first_draws_that_agree_hide_no_error`, in `tests/simulate/fine/test_final.py`, for both stages.

Cost: with 48 draws, a final score of up to 128 GPUs took 0.33 s in place of 0.13. That is why it is 32.
A fine score of a textbook build takes 70 ms in place of 12 on 64 GPUs, 47 for 16 on 128, 29 for 15 on 256, and 20 for 16 on 512. Jobs on over 128 servers keep their draws and their bits.
