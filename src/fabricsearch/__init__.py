"""Search GPU cluster wirings for the Pareto front of step time, resilience and cost."""

__version__ = "0.9.0"
