"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "82b572a0379b5378a29bc1f57affad7b"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
