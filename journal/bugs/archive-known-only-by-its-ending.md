# `explain` and `export` refuse an archive whose name does not end in `.zip`

Kind: broken promise. Status: fixed.

Found in tests of the commands and pages. `archive --out` takes any name, and `shortlist` read that file. `export` then said that a campaign file may hold at most 256 KiB.
`score` on an archive spoke of `--out`, which it does not have.

Cause: the commands that also take a campaign file went by the name. Fix: they go by the contents, and `score` says that an archive takes no results. It costs nothing.

The test is in `tests/cli/test_python_values.py`.
