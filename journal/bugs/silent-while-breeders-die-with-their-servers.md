# A campaign says nothing while its breeders keep dying with their servers

Kind: broken promise. Status: fixed.

Found while checking that [a campaign whose breeders never catch up](breeders-that-die-before-reading-the-log.md) says so, and shown in the simulation. It stayed `running` with no message.
And a campaign that was cancelled before a new breeder had caught up said for good that its results were being read.

Cause: Only the server that outlived a breeder wrote the message, and only a breeder of a running campaign cleared it.

Fix: A breeder that has been reading for 2 s says so itself. Repacking clears either message.

Test: `tests/service/core/test_takeover.py`.

Cost: One more commit in a takeover or an extension that reads for over 2 s.
