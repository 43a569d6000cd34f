# A vendor's list was exported with cables in ports that the ordered switch lacks

Kind: a wrong answer. Status: fixed.

Found by a model that tested the importers and exports. The list was drawn for 64-port leaves, with uplinks on `swp33` to `swp48`. The order rightly bought 32-port switches, and the exports kept those names with no note.

Cause: the names were never held against the model that the order chose.

Fix: such a switch gets our numbering, with a note. `swpN` counts cages. Other numbered names end in a port, which is held against the model's ports of the link's speed. A switch whose names are all like `Ethernet504`, and even, keeps them, since SONiC counts lanes.

The first fix held every port against the most that the model splits into, and a second tester showed that this passed port 48 of a 32 x 400G switch that also lists 200G. It also took a cage with more cables than lanes for a line card. Both are mended.

Test: `test_no_cable_is_exported_in_a_port_that_the_ordered_switch_lacks`, in `tests/report/test_exported_parts.py`.
