# A management host is scored as a GPU server

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. 31 servers and a manager with two cables made the campaign's 32 hosts.

The cause: any set of the right size was taken, and the spares excused its GPUs.

The fix: a host with neither the others' name nor their number of cables is refused.

The test is the case "a manager in a server's place" in `tests/importing/corpus/odd_files.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
