# An earlier release's wiring was refused under a new run of its file, or under another offer

Kind: wrong refusal. Status: fixed.

Found in tests of bills, with folders that 0.6.0 wrote. After `run FILE --out NEW --from OLD`, `export NEW OLD/KEY` asked for the old bill, and refused the wiring if its price had changed.
`export OLD KEY@OFFER` said that this release "wires it differently".

Cause: a campaign was taken for the result's own whenever their inputs were equal. And the offer was replaced before the saved key, which includes the offer, was checked.

Fix: the saved wiring is checked under its own offer. Another offer, or a run by the current simulators, then prices it afresh.

Test: `tests/cli/test_old_wirings.py`.

Cost: such a command also reads the named run's front.
