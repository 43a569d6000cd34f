# `check` crashed if a switch had a speed for which there was no cable

Kind: crash. Status: fixed.

Tests of the core under faults met it while comparing new quotes with fresh scores on random catalogues. With a switch of 800 and
400 Gbps and cables of 400 only, `check` and `evaluate … hpn` ended in `KeyError: 800`, and a server answered 500.

It is the same bug as [the one found in development](hpn-without-a-cable.md), which has the cause, the fix and the test.
