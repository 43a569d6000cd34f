# Placings that were thrown away used up a wiring's budget of work

Kind: wrong answer. Status: fixed. It was never released.

Found in development, and traced by a check. A `max_watts` 1% below what seed 11551 of `validation.quotes` draws raised its bill from 384,798 to 542,975. It can be built within that limit for 385,177.

Cause: with a `site`, a wiring is placed again when its parts need more room than was assumed. Two such placings took all of [the budget](pricing-had-no-limit-of-work.md), over half of it on premiums for power.
The third had room, but only the work to find the coolest parts at any price.

Fix: until a deal has room and keeps the limits, each placing starts with a full budget, as far as the larger limit before a refusal allows. So the most work for a wiring is unchanged.
A wiring that spends all 12 s on such placings could still get a dear bill. Of the quotes with a site in seeds 80000 to 80399, at 1% less power, three passed 6 s, and none changed with three times the budget.

Test: `test_placings_that_lack_room_leave_work_for_the_one_that_stands` in `tests/fabric/test_tender.py`.

Cost: that wiring takes 6.6 s of processor time, up from 2.8 s. Campaigns without a site or limits on their racks are priced as before.
