"""A wiring's order: the part of every device, cage and link. `record` has its type."""
