"""Exact prefixes of a campaign: its counts, its fronts and its results by key."""
