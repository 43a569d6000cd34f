"""Genomes, textbook designs, graphs, keys, the floor plan and the bill of materials.

`assemble` takes a design through these steps:

- From a design: `build` for a genome, `cable_list` and `compact` for a list.
- Checks: `reach` and `islands` for failures, `lossless` for deadlock.
- Order and key: `labelling`, `canonical`.
- Floor plan: `trunks`, and `placing`, which gives every length. `packing` serves a full site.
- Price: `pricing` and `tender`. `siting` places the wiring again if its switches need other room.

An order comes later, and only for a few wirings: `order/solve` finds it with `laying`,
`order/check` seats and recounts it, and `installation` names its devices and ports.
"""
