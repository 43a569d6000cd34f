"""The node supervisor, and the files that describe a cluster."""
