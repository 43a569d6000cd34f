# Each order makes the breeder and the planner read the whole log again

Kind: wasted work. Status: fixed.

Found by a model that read the code after a run of team 06 had made 1,064 orders for 1,905 fine scores. Over nine in ten cost exactly their prices.

Cause: Any result of an ordered wiring had the breeder draw its fronts again from all its rows. Any order had the planner fit its estimates again, and test every wiring's hopes, which takes 0.3 to 0.5 s at 100,000 wirings and 3 s at a million.

Fix: The breeder redraws its front only if the order is of a member, or is below its price. A dearer wiring that was beaten stays beaten. The planner counts only orders that change a row.

Test: `test_only_an_order_that_can_move_the_front_has_the_whole_log_read_again` in `tests/search/test_floors.py` holds the front against the exact one after every result.

Cost: None.
