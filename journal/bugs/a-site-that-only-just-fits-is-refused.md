# A wiring that only just fits its site is refused

Kind: a wrong answer. Status: open, and no cure was tried.

Two racks of 11 U each have room for a leaf of 4 U and a spine of 7 U. Both leaves take the nearer rack, and the second spine then finds none.

Cause: Switches are placed tier by tier, each in the nearest rack with room, since a tier's medians need the places of the one below. Nothing is taken back.

To try: when a switch finds no room, pack the racks by size first, and only then choose among the places of each size by distance.

Test: `test_switches_are_placed_if_any_sharing_of_the_racks_holds_them` in `tests/fabric/test_site.py`, which is expected to fail.
