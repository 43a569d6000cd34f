"""Find data that has changed on disk: by comparing with peers, or by a lone node's notes."""
