"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "42aaa95a65948a046414c970d15ac721"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
