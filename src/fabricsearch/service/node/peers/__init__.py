"""Calls to other nodes, and the records that nodes keep in the store."""
