# Rows that are whited or blacked out are read as cables

Kind: wrong answer. Status: fixed.

Found in tests of files. A third spine in white text, on a black ground or under the format `;;;` was bought, with no question.

Cause: black and white were no colours, whether of the text or of the ground. Fix: only black text and a white ground are plain, and `;;;` counts as a colour.

The test is in `tests/importing/corpus/side_words.py`. Cost: white text that sets some spines apart is asked about.
