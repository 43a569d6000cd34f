# A node that was removed while it joined became a voter all the same

Kind: broken promise. Status: fixed.

Found in tests of nodes. It served 30 s later, and could not be removed again.

Cause: The command used members that it had read before retiring the name, and a learner did not heed being retired.

Fix: The command reads them afterwards, until the node is gone, and a retired learner has itself removed.

Test: `tests/service/node/test_members.py`.
