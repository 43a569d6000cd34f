"""Genomes, textbook designs, graphs, keys, the floor plan and the bill of materials.

`assemble` takes a design through these steps:

- From a design: `build` for a genome, `cable_list` and `compact` for a list.
- Checks: `reach` and `islands` for failures, `lossless` for deadlock.
- Order and key: `labelling`, `canonical`.
- Floor plan: `trunks`, and `placing`, which gives every length.
- Bill: `pricing/purchase`. Plain cables go through `bands` and `bill`, and any other quote through
  `outfit`, `assemblies`, `packing` and `terms`. Both use `cages`.
"""
