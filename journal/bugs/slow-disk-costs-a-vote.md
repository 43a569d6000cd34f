# A slow disk cost its node the vote, so five nodes then survived only one more loss

Kind: hang. Status: fixed.

Found by the project's own journal. The further losses were never run.

Cause: It left the voters so as not to be counted in a bare majority.

Fix: That rule is gone. A slow node only gives up the lead.

Test: `tests/service/node/test_decide.py`, that no held node changes a member.
