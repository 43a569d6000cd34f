# An editor marks a mistake in the file that `init` writes

Kind: broken promise. Status: fixed.

Found in tests of the commands and pages. Every line under `failures` was a comment, and the schema takes no blank section.

Fix: the file states `restart_minutes`, at its default. It costs nothing.

The test is in `tests/campaign/test_odd_yaml.py`.
