# `check` crashes if a switch has a speed for which there is no cable

Kind: crash. Status: open.

The tester of the core under faults met it while comparing new quotes with fresh scores on random catalogues.
The catalogue has a switch with ports of 800 and 400 Gbps, a NIC with two ports of 400, and cables of 400 only.
`fabricsearch check` ends in a traceback, `KeyError: 800`, as it does in 0.4.0. `evaluate … hpn` does too, and a
real server answers that evaluation with 500. With a cable of 800 Gbps the server scores it.

The cause: `_hpn` in `fabric/textbook.py` asks only whether the switch has the uplinks' speed, and `Bounds.bound`
in `fabric/space/bounds.py` knows only the speeds of cables.

The test is `tests/fabric/test_speeds_without_a_cable.py`.
