# A textbook build that a user had screened spared its family their re-checks

Kind: broken promise. Status: fixed.

Found by the fault run `members` on five nodes, which broke `baselines`, before any release had bounds.

Cause: a fat tree was saved as a bound, and a user then had it screened. That screen named no family. The search still counted it as a fat tree, at its bound's scores, and it dominated two others.
So those were not re-checked, though they led all that the log calls fat trees.

Fix: such a build takes its exact scores, and a family's leading builds are chosen both with and without those that the log does not name. That also covers a build that the search or a user had saved first.

Test: `tests/search/test_recheck.py`. The fault run and its checker are unchanged.

Cost: a few more re-checks in such a campaign.
