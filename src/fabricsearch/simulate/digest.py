"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "f271d74105c6452be29c4eac66238d73"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
