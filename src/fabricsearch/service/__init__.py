"""Partitions, breeders, workers, the HTTP API and the node supervisor."""
