# What goes wrong

Kind: wrong answer. Status: open.

`front` and `shortlist` read `--max-step-time 0,650` as 650 s, so the filter admits every wiring and says nothing.

Found by the tester of clients. On a campaign of `examples/256.yaml`, `shortlist --max-step-time 0,650` recommended a wiring
of 0.875 s, and `0.650` left none. `0,65` is refused, but a figure with three decimals is not.

The cause is `_AMOUNT` in `cli/commands/read.py`, which takes any comma before three digits for one between thousands, even
after a lone 0. `1,250` as a step time has the same doubt.

The test is `tests/cli/test_typed_amounts.py`.
