"""What an operator does: create a cluster, start it here, change it and back it up."""
