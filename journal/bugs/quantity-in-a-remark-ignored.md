# A quantity in a note, a footnote or a comment is ignored

Kind: wrong answer. Status: fixed.

Found in tests of the new reader of vendors' files. Uplinks with no ports said `bundle of 2`, or `// x2` in DOT.
Half of them were scored, and the cost was 7% too low.

The cause: only a few spellings were looked for, in cells and headings alone.

The fix: a row with no ports, no quantity and no twin has no evidence of being one cable. Any small number that counts
something, in its cells or in the file's titles, footnotes, labels and comments, is then asked about. This replaces the
check of headings, which refused titles such as `8 uplinks per leaf`.

The test is the files in `tests/importing/corpus/asides.py`. A first
version took a column of row numbers for counts. Outside a column, words for numbers are known only in English.
