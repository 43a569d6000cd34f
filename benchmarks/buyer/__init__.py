"""A buyer's questions, timed on a service on this machine."""
