# A host in two letter cases is exported as two

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `Node01` and `node01` were scored as one host, and `devices.csv` had both.

The cause: each GPU kept its own row's spelling.

The fix: a host has its first spelling.

The test is `test_a_host_in_two_cases_is_one` in `tests/report/test_exported_names.py`.
