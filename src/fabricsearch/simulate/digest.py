"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "2cd8b90d851a351b8ea0e6ee24011c0a"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
