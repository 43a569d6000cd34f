# A switch speed that has no cable crashed the textbook

Kind: crash. Status: fixed.

Found with a switch that lists 800G and a catalogue with only 400G cables. The bounds raised `KeyError`.

Cause: HPN's uplinks were checked against the switch, and not against the cables.

Fix: HPN has no build without a cable for its uplinks.

Test: `tests/fabric/test_speeds_without_a_cable.py`.

Cost: None.
