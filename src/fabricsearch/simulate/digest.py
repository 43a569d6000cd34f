"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "919169eee4b92f64940d75c80945fa03"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
