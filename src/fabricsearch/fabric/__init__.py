"""Genomes, textbook designs, graphs, keys, the floor plan and the bill of materials."""
