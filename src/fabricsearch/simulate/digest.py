"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "493c3d59b5c301de7b6363d567bb0a37"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
