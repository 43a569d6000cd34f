# A bill of materials with more spines than the rows was not noticed

Kind: wrong answer. Status: fixed.

Found in tests of clients. A sheet had `QM9700, Spine switch, 4`, and the rows had three spines.

Cause: A count after its noun had to begin the line.

Fix: It may follow a part's name, and have prices after it.

Test: `bill_with_more_spines` in `tests/importing/corpus/languages.py`.

Cost: None.
