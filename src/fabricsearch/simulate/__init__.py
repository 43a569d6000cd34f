"""Traffic, routing, max-min sharing, failures, the screen and the fine stage."""
