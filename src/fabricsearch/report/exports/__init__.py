"""A wiring in the formats of buyers, installers and other tools."""
