"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "0a6e4a81ea99a4ccc03d264543cbc134"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
