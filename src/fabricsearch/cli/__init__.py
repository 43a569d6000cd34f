"""The commands, and the Python client that they use."""
