"""The screen against a naive twin, and the max-min solver against SimGrid."""
