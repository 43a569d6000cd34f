"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "1457cb120f48b47cca20ff4442dcd0b2"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
