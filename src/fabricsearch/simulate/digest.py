"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "cf8bb459f07a177b553325af8253a08b"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
