# One lost cable list stops a new quote from reusing anything

Kind: broken promise. Status: fixed.

Found in tests of the workers' fixes, by reading. A quote from a campaign of an older simulator was cancelled before it had copied a user's long cable list,
and that campaign was deleted. The quote was extended, saved results and was cancelled again. A further quote from it reused none, and said that it had been
"archived, deleted or damaged".

Cause: [Users' seeds are carried on](quote-of-an-unfinished-quote-loses-wirings.md), and failing to copy one's cable list was taken for the loss of the whole earlier campaign.

Fix: Only that seed is refused, and the status names it.

Test: `tests/service/core/test_own_in_a_new_quote.py`. It was shown only in the simulation.

Cost: None.
