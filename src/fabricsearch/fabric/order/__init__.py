"""A wiring's order: the part of every device, cage and link.

`record` has its type, `solve` finds one, and `stored` packs it. `check` is the way into the
checker, which shares no code with the pricing.
"""
