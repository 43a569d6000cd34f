"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "5f5a10a019662d2ee7f708afde120a20"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
