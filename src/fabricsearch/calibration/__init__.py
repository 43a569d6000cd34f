"""Fit a campaign's fields to its measurements, before it is stored."""
