# No command read an earlier release's run whose later `score` was interrupted

Kind: a broken promise. Status: fixed.

Found by a model that tested the upgrade from 0.7.0. Each command failed with "Its files can still be read".

Cause: a reader finishes an interrupted rewriting of the files. It did so through the path that starts a worker, which refuses older simulators, though nothing is scored.

Fix: an outdated run's files are written as `run` already wrote them, with no worker.

Test: the last of `tests/fixtures/test_old_run_folders.py`, on every release's folder.
