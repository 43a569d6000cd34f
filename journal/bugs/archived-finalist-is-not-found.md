# After `archive`, commands could not find a finalist that the service keeps

Kind: a broken promise. Status: fixed.

Found by a model acting as a tester of 0.8.0. `export ID KEY` said that no result has that key, for up to 3 of 11 finalists, while the API exported them.

Cause: A key was looked for among the fronts, the marked results and the contenders, and not among the final results.

Fix: It is looked for among those and the orders too. If an archived campaign lacks a key, the message names the archive's file. It costs two more requests when a key is not found sooner.

Tests: `test_archiving_keeps_every_pick_and_every_finalist` in `tests/cli/test_payable_fronts.py`.
