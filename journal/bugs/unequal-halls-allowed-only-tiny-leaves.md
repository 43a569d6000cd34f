# Unequal halls allowed only leaves that serve one rack

Kind: wrong answer. Status: fixed.

In halls of 33, 32 and 20 racks, every leaf of the search and of the textbook designs served one rack. A rail's leaf thus had 4 GPUs on 32 or 64 ports.

Cause: A tier was one pattern over all ranks, so a leaf stayed in its hall only if its span divided every hall but the last.

| Option | Outcome |
| --- | --- |
| Pad each hall to the largest, and drop the empty leaves | Not built. Spines would reserve ports for leaves that do not exist, and the cost's bound would count them. |
| Let the builder read the site | Not built. A saved genome would mean another wiring in another campaign. |
| A gene, `restarts`, that the space fills in from the site | Chosen. No kernel changes, and a genome without it keeps its JSON. |

Fix: Leaves begin again at each hall's first rank, and pods that fit in a hall at its first switch. Meshes and bundles still follow only halls that their leaves divide.

With the parts of `examples/halls.yaml`, 2,720 GPUs in those three halls, GPT-3 and 1,500 evaluations of one seed:

| | Pick | Best textbook design |
| --- | --- | --- |
| Before | 11.92M, 3.234 s | `fat-tree`: 13.40M, 3.256 s |
| After | 10.26M, 3.245 s | `rail-only`: 10.82M, 3.246 s |

Test: `tests/fabric/test_site.py`.

Cost: a `:halls-7` build's pods now follow the largest hall, so a smaller hall's spines have free ports.
