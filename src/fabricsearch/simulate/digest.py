"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "c6bba258ae942bef78bf8e7e174c0a03"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
