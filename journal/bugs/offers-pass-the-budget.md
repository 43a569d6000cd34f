# With offers and a limit, a campaign passed its budget without any fault

Kind: broken promise. Status: fixed.

Found in tests of workers. With 57 textbook builds and a budget of 59, it saved 68.

Cause: The budget was shared out by each offer's textbook genomes, including those that a limit would refuse. One offer passed its share with builds, and the other filled its own with proposals.

Fix: Shares follow `Explorer.committed`: what is saved, in flight or still owed. While those come to more than the budget, it is shared out again whenever a task has ended.

Test: `test_the_budget_holds_when_a_limit_refuses_one_offers_builds` in `tests/search/test_offers.py`. Cost: a count of the open tasks for each step, only while the budget is overdrawn.
