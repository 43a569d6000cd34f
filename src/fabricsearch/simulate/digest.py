"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "5ad5c5356288ea18ff34607875daea01"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
