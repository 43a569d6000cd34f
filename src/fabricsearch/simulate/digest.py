"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "55e753dadd3c4cb49d8f9e9e8c608576"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
