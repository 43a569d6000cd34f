"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "c8e3298cf76dd3c7fd8a0b0d545eee26"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
