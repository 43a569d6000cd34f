"""From a placed wiring and a quote to the parts that are bought, and what they cost."""
