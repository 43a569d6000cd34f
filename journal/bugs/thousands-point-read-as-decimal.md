# A point between thousands is read as a decimal point

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `price: 20.000` was 20.

The cause: the text went to the number's parser.

The fix: it is refused wherever the field would take both readings. JSON may have `1.234`, as programs write it, but not
`1.200` or [text](thousands-point-in-an-option-or-json-text.md). The cost: YAML needs `1.2340` for such a decimal.

The test is `tests/campaign/test_two_readings.py`.
