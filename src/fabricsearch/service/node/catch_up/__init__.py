"""Bring a stopped member's store and log up to date from its peers, and serve them."""
