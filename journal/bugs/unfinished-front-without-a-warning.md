# An unfinished front has no warning in CSV or JSON

Kind: broken promise. Status: fixed.

docs/report.md says that until a campaign is done, its fine front and its shortlist come with a warning that the re-check is
unfinished. `front --csv`, `front --json` and `shortlist --json` gave none, not even on standard error, and their data does not show
the campaign's state. So a spreadsheet of a cancelled or running campaign's front passed for the final one.

Found in tests of clients. A campaign of `examples/16k.yaml` that was cancelled at once, with four wirings scored by hand,
gave a `recommended` wiring in silence. The terminal's tables and `export ID recommended` did warn.

The cause was in `cli/commands/read.py`: `front` dropped the warnings for `--csv` and `--json`, and `shortlist` returned before any.

Both now give the warning on standard error, which costs `front` one more read of the status.

The test is `tests/cli/test_unfinished_fronts.py`.
