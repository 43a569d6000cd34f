# An indented `strict graph` loses parallel cables

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. A space before `strict`, or a comment like a graph's first line, left one cable a
pair.

The cause: the word was cut out by a search that knew nothing of indents or comments.

The fix: the file's opening is matched from its start, past comments. An edge's `key`, which merges edges too, is
renamed.

The test is the case "indented strict" in `tests/importing/corpus/odd_files.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
