"""The checks. They know nothing of the product's code."""
