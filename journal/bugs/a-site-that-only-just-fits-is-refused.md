# A wiring that only just fits its site is refused

Kind: a wrong answer. Status: fixed where the usual rules of bin packing find room, and otherwise open.

Two racks of 11 U each have room for a leaf of 4 U and a spine of 7 U. Both leaves took the nearer rack, and the second spine then found none.

Cause: Switches are placed tier by tier, each in the nearest rack with room, since a tier's medians need the places of the one below. Nothing was taken back.

Fix: If a switch finds no room, `packing.py` gives each rack a quota of each size, plane and hall, and placing runs again within those. It takes the tallest or the hottest switches first, and fills racks in turn or spreads over them. A wiring that was placed before keeps its racks. A price may fall where only dearer, smaller models had fitted.

Left: of 300 random sets of heights that fill two to four racks to the last unit, those rules pack 202. A solver would pack all, but its choice among equals may differ between machines, and a placing may not. A search of our own, with counted work, was not built.

Tests: `test_switches_are_placed_if_any_sharing_of_the_racks_holds_them` and `test_switches_fill_every_rack_to_the_top` in `tests/fabric/test_site.py`. The last case of the second is expected to fail. Cost: a refusal for lack of room tries up to eight packings first, unless the totals rule it out.
