# A point between thousands is still a decimal point in `--gpu-price` and in JSON text

Kind: wrong answer. Status: fixed.

Found in tests of the commands and pages. `export out recommended --gpu-price 35.000` billed a wiring of 631,215, where `35,000` bills one of 1.119M,
and said nothing of the price. A JSON campaign with `"price": "13.499"` was priced at 13.499, though YAML refuses that.

Cause: the [earlier fix](thousands-point-read-as-decimal.md) was for campaign files only, and spared all of a JSON file.

Fix: both are refused with the two ways to write them. Only JSON's own numbers are spared. Filters are unchanged, since one that is a thousand
times too small admits nothing, and costs in millions are shown in this form. Cost: a client of 0.4.0 sends a `Decimal` as text, so its `Decimal("13.499")` is refused.

The tests are in `tests/cli/test_typed_amounts.py` and `tests/campaign/test_two_readings.py`.
