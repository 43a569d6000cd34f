# An interrupted `score FOLDER KEY` is refused when it is run again

Kind: broken promise. Status: fixed.

Found in tests of clients, with Ctrl-C while the files were being written.

Cause: A key is looked up in the folder's files, which are refused while the status says that they are being written. A question marks its rewriting so
that the next reader takes over, but `score` used a first run's mark.

Fix: `score` uses the question's mark. So any later command finishes the files, where before only the same `score` could.

Test: `test_an_interrupted_score_says_so_and_can_be_repeated` in `tests/cli/test_run_folders.py`. It required readers to be refused until the repeat. It now
requires that a reader gets the whole files, with the new proposal and a clean audit. No cost.
