"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "586522356eaa98d266d1dc02ed99d4cf"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
