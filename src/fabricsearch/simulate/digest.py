"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "2ff226ee8d59dbe0e36c69fed0d04ef9"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
