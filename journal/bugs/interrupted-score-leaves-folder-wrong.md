# An interrupted `score FOLDER` left fronts that covered results the folder lacked, under `done`

Kind: wrong answer. Status: fixed.

Found in tests of clients. The fronts covered 1,609 results and `results.jsonl` had 1,607.

Cause: The old status stayed while the files were replaced one by one.

Fix: The status says `running` before the first is replaced. `score` goes by the store's state, so it can be repeated.

Test: `tests/cli/test_run_folders.py`.

Cost: None.
