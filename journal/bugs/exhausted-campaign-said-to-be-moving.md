# The JSON of an exhausted campaign says to search longer

Kind: wrong answer. Status: fixed.

Found in tests of the search. A campaign that had tried every wiring of its space had `search.verdict` `moving`, with open families. Its text was right.
A script that extends while it is `moving`, as the docs say to, would never end.

Cause: The verdict weighed only how late the front's members were found.

Fix: Once a campaign has ended as `exhausted`, it has no open family, and is `settled`, or `too_short` below 10,000 evaluations. One with wirings left out is still not `settled`.

Wrong guesses: A verdict of its own, which clients of 0.4.0 could not decode. And `settled` however short: tests of the service got that for 40 evaluations,
though 0.4.0 promises that it never comes below 10,000. `stopped_because` tells a script that nothing is left.

Test: `tests/search/test_stalled.py`. Cost: none.

Since 0.9.0 it is [`settled` however short](order-advised-beside-an-open-verdict.md).
