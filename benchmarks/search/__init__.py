"""How much of the best known front the search finds, beside other methods."""
