"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "a8c220c091ec92f3679925061e9122c1"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
