"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "fee99fb4c47b910206416a4d52d7990b"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
