# Flapping links, and dead ones simulated for finalists
