"""Fronts, ask/tell NSGA-II and the choice of what to re-check."""
