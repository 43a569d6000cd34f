"""Turn a user's design, such as a vendor's file of cables, into a Design."""
