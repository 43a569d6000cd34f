"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "ee1b3cd226645d3dec015ea2e56a5cb5"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
