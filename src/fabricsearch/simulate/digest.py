"""The pinned digest of the known wirings' results. Importing it loads no kernel."""

PROOF = "561005399f92080ea0c2ea2e6ae3c516"
"""What `proof_digest` gives under `SIMULATOR`. A worker that differs takes no work."""
