# A larger cluster's leaves are ranked as hosts

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. It was a lead: the leaves were as many as the campaign's servers.

The cause: nothing asked whether the other devices were switches.

The fix: a device with a NIC's ports or a host's name is no switch.

The test is the files in `tests/importing/corpus/odd_files.py`. [Reading
on evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
