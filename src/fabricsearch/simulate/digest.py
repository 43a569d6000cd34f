"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "f9770766ebfe05941e9c6df9348f1e29"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
