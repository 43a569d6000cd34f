"""The genomes that a campaign allows, worked out by port arithmetic alone."""
