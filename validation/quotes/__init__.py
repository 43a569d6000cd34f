"""Seeded random quotes, and three properties of their bills. See `__main__`."""
