"""What the service keeps in the store, and how it is read back in order."""
