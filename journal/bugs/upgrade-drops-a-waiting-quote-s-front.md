# After an upgrade, a quote that had been waiting passed on an empty front

Kind: a broken promise. Status: fixed.

Found by a model that followed the runbook. A quote was submitted `--from` a finished campaign, and an upgrade ended it before it had reused anything. Submitted again `--from` that quote, it tried none of the 16 wirings of the old front, and said that it started from it.

Cause: under a new simulator, users' own wirings were taken from the whole line of earlier campaigns, but fronts only from the last.

Fix: the fronts of the campaigns that it had yet to take over are tried too, and so are the wirings that it was still to score.

Test: the last of `tests/service/core/test_upgrade.py`.
