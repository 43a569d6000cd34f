"""Teams with uneven traffic."""
