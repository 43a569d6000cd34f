"""A real cluster, run as an operator would."""
