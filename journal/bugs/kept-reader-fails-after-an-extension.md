# A program's `Saved` failed once its run had been extended

Kind: broken promise. Status: fixed.

Found in tests of clients. A program opened `Saved("out")`, ran the campaign with more `--evaluations`, and asked for the front again.
It got `InputError: out was written again while it was read`. The same program works with 0.4.0.

Cause: The [check](extended-run-fails-its-audit.md) that keeps one command from mixing two moments' files lasted as long as the object.

Fix: Each call reads the folder as it is then, and is refused only if the folder is unfinished or changes while a file is opened.
The commands still hold all their reads to one moment.

Test: `tests/cli/test_run_folders.py`. Cost: None.
