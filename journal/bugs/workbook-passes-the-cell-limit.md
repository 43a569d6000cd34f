# A workbook with prefixed XML passes the limit on cells

Kind: crash. Status: fixed.

Found in tests of clients. A file of 1.4 kB grew a node by gigabytes.

The cause: the bytes were searched for `<c r=`.

The fix: the workbook's XML is parsed, with any prefix, in every part of the archive.

The test is the case "cells past the limit" in `tests/importing/corpus/odd_files.py`.
