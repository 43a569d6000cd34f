# Changing the nodes writes revoked tokens over the ones that replaced them

Kind: broken promise. Status: fixed.

Found in tests of upgrades, in unreleased code. As the manual says, new admin and worker tokens were put in `client.env` and `worker.json`, and the
first ones were revoked. After `cluster replace`, both files held the revoked ones again. A secret is shown once, so an operator with no other copy
had no admin token left, and only a restore could make one. The manual had a warning.

Cause: `add`, `remove` and `replace` wrote both files from the plan, which knows only the first tokens.

Fix: they keep the tokens that the files hold.

Test: `tests/service/node/test_operators_folder.py`.
