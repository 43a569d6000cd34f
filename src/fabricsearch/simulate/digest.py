"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "960aff37b151d5050b7d7f6fd2f6cab8"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
