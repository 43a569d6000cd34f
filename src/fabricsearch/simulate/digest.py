"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "4fb0f30c5002da0734ac2f5fc955ef6a"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
