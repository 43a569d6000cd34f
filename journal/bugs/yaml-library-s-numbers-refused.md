# The Python client refuses a campaign that ruamel.yaml has loaded

Kind: broken promise. Status: fixed.

Found in tests of clients. `Client.submit(YAML().load(file))` raised "price_per_watt: 3.5 is neither a number nor text".

Cause: That library gives subclasses of `float`, `int` and `str`, which the JSON encoder does not take.
Fix: They are turned into Python's own, as numpy's numbers are.

The test is in `tests/cli/test_python_values.py`. Cost: None.
