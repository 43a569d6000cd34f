"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "7535eeace6cbbdf593b1cd31afde777e"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
