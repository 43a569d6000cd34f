# A Cancel that fails in an outage leaves no message

Kind: broken promise. Status: fixed.

Found in tests of clients. The next poll's error replaced it, and the first good poll cleared that. The campaign ran on. Revoking a token had the same fault.

Cause: Polls and buttons shared one place for errors.

Fix: A button's failure has its own place, names the button, and stays until the next attempt or another page.

The test is in `tests/service/web/test_staleness.py`. No cost.
