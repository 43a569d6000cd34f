"""A slice of the key space: claims, and the fenced group commit of results."""
