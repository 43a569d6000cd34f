# A quote of a quote loses whatever that one had yet to reuse

Kind: broken promise. Status: fixed.

Found in tests of the last fixes. A second quote was made from one that was queued, or cancelled in its first phase. It lacked the first campaign's
results and users' own wirings, and only said so.

Cause: A new quote read one log, up to where it had got.

Fix: It also inherits what the earlier campaign's notes say is still to be taken, and becomes an heir of those campaigns too. Their logs are priced one after another.
Users' wirings that were waiting to be scored afresh become its seeds.

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: Until the phase is over, `reusing` counts a result twice if two of the logs hold it. A quote that would follow more than 20 unfinished ones is refused.
