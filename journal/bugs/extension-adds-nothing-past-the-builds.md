# Extending a very small campaign searched no further

Kind: broken promise. Status: fixed.

Found in tests of the search's endings. Textbook builds pass a budget that is smaller than their number. `extend --by 3` then raised
the budget to less than was spent, and the campaign ended again with nothing new.

Cause: The command added to the budget alone.

Fix: It adds to the budget or to what is spent, whichever is more. A total, as `--to` and the API take, is kept as it is given.

Test: `tests/cli/test_client_commands.py`.

Cost: None.
