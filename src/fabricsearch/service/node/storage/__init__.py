"""A node's data folder, and the proof that it is current."""
