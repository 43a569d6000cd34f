"""Genomes, textbook designs, graphs, keys, the floor plan and the bill of materials.

`assemble` takes a design through these steps:

- From a design: `build` for a genome, `cable_list` and `compact` for a list.
- Checks: `reach` and `islands` for failures, `lossless` for deadlock.
- Order and key: `labelling`, `canonical`.
- Floor plan: `trunks`, and `placing`, which gives every length.
- Bill: `pricing/purchase` proposes parts, and `tender` prices each proposal's orders. Plain cables
  go through `bands` and `bill`, and any other quote through `outfit`, `fitting`, `packing` and
  `terms`. Both use `cages`. `siting` places the wiring again if its switches need other room.
"""
