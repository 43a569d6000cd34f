# An evaluation's `Idempotency-Key` was not held against its details

Kind: loss. Status: fixed.

Suspected by tests of clients' histories, from reading. The same key with another design got no 409 unless the request had a name, and then only after the
design had been scored and saved. Tests of clients then showed a loss: the same list with its counts, under the same key, got "Counts checked" and nothing was written.

Cause: Only the writing of a name left a receipt.

Fix: A request with a key first leaves a receipt with a digest of its body. A full store only checks for one.

Test: `test_an_evaluation_s_key_with_other_details_is_refused_and_scores_nothing` in `tests/service/api/test_once.py`.

Cost: Two reads, a commit and about 100 stored bytes for each evaluation with a key. The Python client always sends one.
