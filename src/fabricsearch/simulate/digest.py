"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "da105beb4a1ec04d06ef0a8add2b262b"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
