# A small `price_per_watt` is rounded without a word

Kind: wrong answer. Status: fixed.

Found in tests of the commands and pages. With prices in millions, 0.00000438 was billed as 0.000004, so power cost 9% too little. Under 0.0000005 it was free.

Cause: a bill counts whole billionths for each milliwatt.

Fix: a file in which that changes the price by over 0.1% is refused. Finer units would change what stored results add up to. Stored campaigns open as before.
Cost: such a quote must be stated in a smaller unit.

The test is in `tests/campaign/test_two_readings.py`.
