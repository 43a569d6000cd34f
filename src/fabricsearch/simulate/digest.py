"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "cd55dd9d1b155d5d3d44f2a58a853d37"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
