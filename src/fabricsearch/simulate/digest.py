"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "0b7ddffd46472da2def98f124b592b63"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
