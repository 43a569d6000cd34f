# One changed bit shifts the position of every later result

Kind: wrong answer. Status: fixed.

Found in tests of clients' histories. A finished campaign's header changed on one node, and the campaign was deleted.
All 235 results of the next campaign had another position there.

The deletion's guard failed on that member alone, so its revision stayed one behind.

A revision is given out only once a second voter has the same entries at it. A node compares the heartbeats with another's
every second, so it soon sees that it has slipped, and fetches its store anew.

The test is in `tests/store/test_damaged_member.py`.
[two-copies.md](../two-copies.md) has the design, the wrong guesses and the cost.
