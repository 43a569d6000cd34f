# Pricing one wiring had no limit of work

Kind: wait. Status: fixed.

Found in development. Some small quotes with halls took 9 s a wiring. A worker gives up a step after 60 s, and the wiring then gets no score. No quote was seen to take that long.

Cause: each search had its own limit, but there is one for every placing, protocol, phasing and premium on power.

Fix: `pricing/effort.py` counts all of a wiring's work. After about 6 s of it the best deal stands, and after 12 s a wiring with none is refused. [Blends](a-few-bills-are-not-the-cheapest.md) may borrow 3 s more. It is counted and not timed, so bills are the same on every machine.
The hardest random quotes took up to 6.6 s on a busy machine. Seed 11551 takes 3.0 s, and [longer under a limit on power](discarded-placings-used-up-the-budget.md).

Test: `test_one_budget_of_work_covers_all_placings_and_cooler_parts` in `tests/fabric/test_tender.py`. It showed that a search which ran out threw away the deals before it.

Cost: a wiring that uses up its budget may not get [the cheapest bill](a-few-bills-are-not-the-cheapest.md).
