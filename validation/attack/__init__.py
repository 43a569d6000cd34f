"""Look for holes in the model where the search would find them."""
