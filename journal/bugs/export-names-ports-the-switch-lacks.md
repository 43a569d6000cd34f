# A vendor's list was exported with cables in ports that the ordered switch lacks

Kind: a wrong answer. Status: fixed.

Found by a model that tested the importers and exports. The list was drawn for 64-port leaves, with uplinks on `swp33` to `swp48`. The order rightly bought 32-port switches, and the exports kept those names with no note.

Cause: the names were never held against the model that the order chose.

Fix: such a switch gets our numbering, with a note. `swpN` counts cages. Bare numbers and names such as `Ethernet1/33` count ports, so they are held against the most that the model splits into. Other names are kept, since SONiC's `Ethernet504` counts lanes.

Test: `test_no_cable_is_exported_in_a_port_that_the_ordered_switch_lacks`, in `tests/report/test_exported_parts.py`.
