# A server that refused a later release's store took requests first

Kind: a broken promise. Status: fixed.

Found by a model that started 0.8.0 on a folder which 0.9.0 had served. The server logged its refusal and was restarted every 2 s, but in four lives it made three tokens and deleted a campaign.

Cause: the check of the release ran beside the API, which must listen before the store can be reached. Beside a server of another release the check takes seconds.

Fix: all of a server's reads and commits, the API's included, go through `ReleaseGate`. Until the check has passed, each call first looks for another release itself, and gets 503 if there may be one. Waiting for the check in place of that would have hung requests for as long as the store was down, where they now fail as the store does.

Test: `test_a_server_that_will_be_refused_takes_no_request_first`, in `tests/service/core/test_upgrade.py`. Cost: one more read for each call in a server's first moments, and after an upgrade 503 for a few seconds, until the old heartbeats are seen to have stopped.
