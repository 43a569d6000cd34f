# A search says `settled` before its fine front is judged

Kind: false statement. Status: fixed.

Found in testing.

How it showed: a campaign of 30,000 evaluations said `settled` with 16 re-checks saved, of some hundreds. Once cancelled, its status kept that verdict and the words "it has settled".

Cause: the fine front is judged only once the re-checks have ended. Until then it had no late finds, which counted as a pass.

Fix: only a breeder's last notes can say `settled`. Earlier ones say `moving` in its place, with no open families, and `status` says that the re-checks have not ended.

Cost: a program that waits for `settled` now waits until the campaign is `done`. An extended campaign shows its last verdict until its next notes, about 2 s later.

Test: `tests/service/core/test_verdict.py`.
