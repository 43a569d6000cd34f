# An export replaces a site's names and says nothing

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. One blank port, a colon in a host's name, a name like a formula, labels in a
workbook, or NICs under `a_port` each lost names.

The cause: a device kept its port names only if all were there, a label was split at its first colon, the guard for
spreadsheets stayed on stored names, and a workbook's labels were not read.

The fix: each port keeps its own name, and a device that cannot keep them gets a note. The cost: a plain list whose
GPUs' ports have names exports those names, and not `gpu0p0`.

The test is `test_names_are_kept_as_they_are` in `tests/report/test_exported_names.py`, with the two after it.
