"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "8c8bc2198c99319357aad395876a4e80"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
