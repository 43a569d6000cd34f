# A page's filter leaves out the wiring whose exact figure was typed

Kind: wrong answer. Status: fixed.

Found in tests of the new advice, by giving `report.html` and `shortlist` the same random filters. With the step time
`0.8750053112058102`, copied from a result, the page said that nothing passes, and the terminal recommended that wiring.

Cause: The page multiplied by the unit, and rounded to 15 digits to hide the product's error. Fix: It adds the unit to the
exponent, so the text is rounded once.

The test is in `tests/report/test_report.py`. It has no cost.
