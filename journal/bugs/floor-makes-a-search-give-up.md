# A slow wiring was given up because of a rival's floor

Kind: a broken promise. Status: fixed.

Found by a model acting as a developer, when the simulation's prices became floors: its check of `nothing_left_out` failed at the orders' costs with seed 22.

Cause: A slow wiring that a rival is sure to beat is dropped with no record, and one that was put off is forgotten once the front beats it. Both went by prices.

Fix: A refusal now carries the wiring's best case. If the campaign has floors, the breeder stores it as it does those that are put off. Once the front is ordered, the textbook builds are judged again. Proposals that could now extend the front are counted in `too_slow`, so the search is not `settled`, and they go first if the budget has room or is extended.
Giving up only against ordered rivals would have been simpler. But there are none for the first 60% of a search, so every hopeless wiring would have used its whole allowance.
The worker does not repeat such a report, since that would slow plain quotes. So one that is lost with its breeder, in the half second before it is stored, goes uncounted.

Tests: `test_a_wiring_that_a_floor_made_it_give_up_is_counted_and_then_screened` in `tests/search/test_floors.py`.
