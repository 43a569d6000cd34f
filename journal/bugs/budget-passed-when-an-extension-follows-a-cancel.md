# A campaign that is cancelled and at once extended passes its new budget

Kind: broken promise. Status: fixed.

Found in tests of the new workers. A campaign of 5,000 was cancelled, and given a budget of 168 in the next request. It saved 211.

Cause: The breeder never saw the cancel. The partitions refused its old leases, so it handed those tasks out again, in the queue that
may pass the budget.

Fix: A breeder ends when the control record says that the campaign was resumed after it began.

Test: `tests/service/core/test_setbacks.py`.

Cost: The search is rebuilt from the log, as after any other cancel.
