# "On hold" in a column of lengths or owners is passed over

Kind: wrong answer. Status: fixed.

Found in tests of files. A spine or a set of parallel cables with `on hold` under `Length`, `Owner`, `Link` or `Lane` was bought, with no question.

Cause: in such columns only listed words were marks. Fix: where the other cells are blank or have numbers, the only words are a mark in any language.
A column with several words, such as people's names, is still judged by the list.

The test is in `tests/importing/corpus/side_words.py`. Cost: one more question, if those words set some spines or links apart.
