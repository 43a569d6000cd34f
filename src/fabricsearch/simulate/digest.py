"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "b56fd4bbc1eeb5927b74ea532e4d6a4a"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
