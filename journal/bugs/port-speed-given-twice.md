# Of the port keys `400` and `400.00`, the last wins

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. It was a lead.

The cause: keys were compared as text, less one `.0`.

The fix: they are compared as numbers, so this is a repeated key.

The test is `tests/campaign/test_two_readings.py`.
