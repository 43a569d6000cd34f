# Lucky seeds clear a proposal with useless cables

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. A dearer list drew a step 0.014% shorter, with an error of 0.26%, and nothing was said
to beat it.

Cause: Verdicts compared raw means. Fix: They name a cheaper wiring that is as good within the error, for textbook designs too.

The test is in `tests/report/test_shortlist.py`. It costs nothing.
