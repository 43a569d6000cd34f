# Two mistakes in YAML end in a traceback, or a 500

Kind: crash. Status: fixed.

Found in tests of the commands and pages. They are a first line of `%YAML 1.0` or `1.3`, and a `\U` in double quotes whose eight digits are no character.

Cause: the library leaves the first to an assertion and the second to `chr`. Fix: both are syntax errors with a line. It costs nothing.

The test is `tests/campaign/test_odd_yaml.py`.
