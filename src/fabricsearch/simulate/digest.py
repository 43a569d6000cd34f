"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "77c2c3b05fced8efb71e581bca018866"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
