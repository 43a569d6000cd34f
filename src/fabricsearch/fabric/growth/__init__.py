"""The order in which a wiring is built, if its cluster has phases."""
