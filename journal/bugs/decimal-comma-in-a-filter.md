# A filter with a decimal comma is read as a thousand times its figure

Kind: wrong answer. Status: fixed.

`front` and `shortlist` read `--max-step-time 0,650` as 650 s, so the filter admitted every wiring and said nothing.

Found in tests of clients. On a campaign of `examples/256.yaml`, `shortlist --max-step-time 0,650` recommended a wiring
of 0.875 s, and `0.650` left none. `0,65` was refused, but a figure with three decimals was not.

The cause was `_AMOUNT` in `cli/commands/read.py`, which took any comma before three digits for one between thousands, even
after a lone 0. The commands now use `figure` in `report/filters.py`, which refuses that, at no cost. It also refuses
any comma in a step time or a resilience, and a lone comma before `M`, as in `1,650M`. The pages do the same.

The test is `tests/cli/test_typed_amounts.py`.
