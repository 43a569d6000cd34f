"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "f7189598d3556ef7c9e604290a1db2d7"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
