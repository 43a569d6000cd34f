# The JSON of an exhausted campaign says to search longer

Kind: wrong answer. Status: fixed.

Found by the tester of the search. A campaign that had tried every wiring of its space had `search.verdict` `moving`, with open families. Its text was right.
A script that extends until `settled` would never end.

Cause: The verdict weighed only how late the front's members were found.

Fix: Once a campaign has ended as `exhausted`, it is `settled`, with no open family, however few its evaluations. One with wirings left out is still not `settled`.

Wrong guess: A verdict of its own. Clients of 0.4.0 could not decode it.

Test: `tests/search/test_stalled.py`. Cost: none.
