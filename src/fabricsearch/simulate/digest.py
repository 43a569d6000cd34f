"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "d0a3adb2ed8fd59c10b4d655fb807d06"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
