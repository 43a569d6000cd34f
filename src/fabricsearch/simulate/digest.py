"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "a718c8757ee92033143a61404f041dd4"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
