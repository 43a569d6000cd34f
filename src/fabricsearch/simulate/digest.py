"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "14f39c9298c68c02af191345607f2fcb"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
