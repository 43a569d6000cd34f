"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "721af3429a8f160b39b2511335a0206c"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
