# Four notes that misled, or were missing

Kind: misleading advice. Status: fixed.

Models that tested 0.9.0 saw each once.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A timed campaign that was finished early took `extend`, and screened nothing. | Its time grows only past its largest budget, which only the manual said. | `extend` says so for any timed campaign, and the status of one that ran out names that budget. | `tests/cli/test_named_results.py`, `tests/service/core/test_extensions.py` |
| `--from` a quote whose parent was deleted said that it starts from its front, and tried none of it. | The missing parent was passed over in silence. | The note names what is lacking. | `tests/service/core/test_upgrade.py` |
| A future of 0.8.0 told its label in a report without prices. | That release put the label into the input's name. | A future's report has its name only up to the first colon. Its workbook and graphs still have all of it. | `tests/cli/test_named_results.py` |
| Exporting a vendor's file printed the note about swaps twice. | Reading the file and exporting it each printed it. | The export leaves out what was printed. | `tests/cli/test_named_results.py` |
