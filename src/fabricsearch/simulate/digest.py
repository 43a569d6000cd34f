"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "7ea3351095def61a795cf3309b89cca6"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
