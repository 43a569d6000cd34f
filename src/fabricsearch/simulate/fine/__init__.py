"""The fine stage: an event-driven simulation of the whole training step."""
