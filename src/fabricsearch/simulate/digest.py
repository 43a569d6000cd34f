"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "c56db7add60e5a01a6fbc03ff88db992"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
