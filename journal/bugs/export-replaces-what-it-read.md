# `export` replaces files that it has just read

Kind: loss. Status: fixed.

Found in tests of clients and of files. `export campaign.yaml vendor.csv@acme --out vendor.csv` turned a vendor's list into a bill. The cable list,
mapping, test output and `config.json` that a campaign names could be replaced in the same way. `run` could append its log to such a file.

Cause: The guard was given the command's arguments, and kept those that were files. `vendor.csv@acme` is none, and a campaign's files are no arguments.

Fix: Users' files are opened by `campaign/inputs.py` alone, which notes each for the length of a command. Destinations are held against that list,
and the guard takes no arguments for it. The three readers' messages for an unreadable file became one.

The fix's tests found one more input, the cluster's certificate.

Tests: `tests/cli/test_inputs_are_kept.py`. No cost.
