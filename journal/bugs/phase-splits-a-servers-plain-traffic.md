# An earlier phase cuts plain traffic's servers in half

Kind: wrong answer. Status: fixed.

Found in tests of answers. A broadcast from `0-7` to `8-255` became one from `0-3` to `4-127` in a phase of half the size, and so crossed rails.
`rail-only` was refused, and the pick cost 1.128M where 805,355 was as fast. A pair of neighbouring servers became one server, and sent nothing over the fabric.

Cause: Starts and sizes were scaled in GPUs.

Fix: The start, the smaller size and the distance between the sets each lose only whole servers. The larger set keeps its ratio to the smaller, and is cut only for want of room.
A phase that is too small for that takes whole hosts, or else GPUs.

Not chosen: Rounding each size by itself. At three quarters, 5 and 10 servers would become 3 and 7, so some GPUs would have three messages for two.

Tests: `test_an_earlier_phase_splits_no_server` and the next two, in `tests/campaign/test_variants.py`.

Cost: A set can be larger than its share of a phase, and no phase is refused for that. A stored campaign keeps its saved scores, and its new ones follow this rule.
