"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "1abcdb5638c3ec9b4a1899697346c65f"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
