# An audit passes a damaged archive

Kind: wrong answer. Status: fixed.

`audit` exits 0 for an archive whose input, marked results, names or cable lists are damaged. So whoever audits a
copy before deleting the campaign, or the original, keeps a file from which no report or export can be made.

Found in tests of the operator's tools. With one bit changed in `campaign.json`, `audit` called both fronts exact, and
`report` exited 2 with "Bad CRC-32". Of 954 single changed bits in one archive, most of them in its directory, 345 passed the audit and
made another part unreadable. Another 14 changed the name `proposals.json`, and the archive then read as one with no names.
Some changes to the directory raise `NotImplementedError` or `RuntimeError`, and are not called damage.

The cause is that `audit` in `cli/client/audit.py` reads only the status, the fronts and the results. `archive` relies on
the same audit before the service drops anything.

The test is in `tests/cli/test_operator_faults.py`.

The fix: an audit of files also checks every member of a zip, reads the input, the marked results and the names, and hashes the cable
lists. It costs one more pass over an archive.
