"""The worker agent: its decisions, and its connections to the servers."""
