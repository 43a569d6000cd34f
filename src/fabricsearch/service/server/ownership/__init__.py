"""Which server owns each partition and each campaign."""
