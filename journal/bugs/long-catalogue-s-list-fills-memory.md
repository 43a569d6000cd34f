# The list of a long catalogue took five times the memory that it needs

Kind: broken promise. Status: fixed.

Found in tests of the search, with 32 switches of four speeds, six NICs and two cards a GPU on racks of 72. The largest process of a `run` of
300 evaluations held 1,555 MB.

Cause: Most wishes for two networks repeat others, and the number of some grows with the square of the switches. All were kept until the last was made, and only then
were the repeats dropped.

Fix: Repeats are dropped as they come. The same run holds 317 MB. The list and its order are the same.

Test: `tests/search/test_survey.py`, on a catalogue of 16 like switches.

Cost: None. Each new breeder of that catalogue still takes about 25 s to make its list.
