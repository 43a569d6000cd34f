"""Record what clients of a real cluster are told under faults, and hold it against the promises."""
