# A small budget ended `done` without the textbook builds

Kind: broken promise. Status: fixed.

Found in tests of workers. With a budget of 20, 35 of 55 builds were neither screened nor named.

Cause: Builds were owed past the budget only if the budget could have held them all.

Fix: Builds and users' own wirings are always screened.

Test: `tests/search/test_explorer.py`.

Cost: With a budget below the number of builds, `spent` passes `budget`, and the campaign takes longer.
