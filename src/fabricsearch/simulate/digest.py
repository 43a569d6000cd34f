"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "f68d22e7f4e960b8d3aa25a957dc0335"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
