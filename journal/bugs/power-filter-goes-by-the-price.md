# `--max-watts` went by the price's parts, and so missed wirings that keep it

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. `17236c7c` was priced at 8,304 W and ordered at 6,796 W. Under 6,796 W the settled answer had no pick, until an export saved that order. It was already known that the filter never tried dearer and cooler parts.

Cause: A price is a floor on the cost, and on nothing else. Its parts are the cheapest, in shares that no order may be able to seat.

Fix: A filter on the power that leaves out the best wiring is now put to a capped copy, with that `limits.max_watts`. There a wiring is refused only if its coolest parts draw too much, which is a true floor.
I weighed two other cures. A floor on power in each result needs a second linear programme for every searched wiring, and still never chooses cooler parts. Ordering whatever would win but for its power can mean most of the log.
A copy costs a new quote's time and room for each cap that binds, and a viewer's answer is provisional until one is made. None is made for a plain quote in which no part is both cooler and dearer than another of its kind, such as `examples/16k.yaml`. The copy does not search, so a wiring that is good only under the cap is found only with `limits.max_watts`.

Tests: `tests/cli/test_power_caps.py`.
