# From the genome to the bound: why there is no one compiled path

## The problem

A light team's wiring took 29 to 37 ms on the cluster, against an aim of 10 and a roofline near 4. [Fusing loops](fused-loops.md) had gained a quarter of the building.
The plan was one compiled path with no Python between its steps, which would reuse what neighbours share and work on a quotient of the wiring. We counted first what each of those could gain.

## Where the time goes

The wirings are every hundredth of the whole runs' logs, each with the rivals of its time. Teams 01 to 08 took turns on one core of a busy Xeon, under `perf`, for 21 to 25 ms a wiring.

| Part | Share |
| --- | --- |
| The screen's kernels: `spread` 11%, `gather` 9%, the fluid step 4%, and no other over 3% | 57% |
| The screen's Python and numpy | 16% |
| Building, checking, keying and pricing | 24% |
| Page faults, of which there are 24 a wiring, and the rest of the system | 0.4% |

On the cluster, dropped and repeated proposals add 3%, the pipe [about 2%](evaluators-time.md), and [cold evaluators](sharing-the-set-up.md) added 3 ms. So even a build that was free would leave three quarters.

Over all ten teams, the build's 5.4 ms are these. Its median is 3 ms.

| Part | ms |
| --- | --- |
| 47 calls of loops, of which the dearest has 0.25 | 1.9 |
| Python and numpy, in 1,100 calls | 1.8 |
| The key's SHA-256, which its definition fixes | 0.6 |
| Allocating, clearing and copying | 0.6 |
| BLISS, nearly all on one wiring in fifty | 0.5 |

## What was tried

Old and new code took turns on one core, two wirings at a time, which tells differences of about 1%. Keys, bills and results were compared throughout.

| Idea | Finding |
| --- | --- |
| Work on the quotient by twins | **There is hardly one.** Among 100 wirings of each team, 83 to 95% of the switches remain once twins are merged: leaves differ by their GPUs, and uplinks are dealt round. Servers are in classes already, so 16,384 GPUs are 700 to 9,000 rows. |
| Reuse the servers' side between neighbours | An evaluator that meets every thousandth wiring has seen the same attached tiers in 7 to 31% of them. That side is under 1 ms. |
| Reuse BLISS's answers | Three in ten of its inputs repeat within 333 wirings of a team, with three of the dearest fourteen. An evaluator meets only a hundred. Not built. |
| **Find the orbits in a graph whose complete blocks are replaced by hubs** (kept) | The orbits are the same in any such graph. Their time halves, which is 0.17 ms of 6.1, and 5 to 9% of the build on teams 04, 06, 09 and 10. The labelling itself must see the graph as it is, or keys would change. |
| Another of BLISS's splitting rules, for the orbits | All six are within 13%. |
| Settle the small components in one loop (`experiments/labelling_short_cuts`) | Under 0.1 ms, and slower on team 10, whose large components are then refined twice. It compiles the longest loop a second time. |
| Write the key's columns in one loop | None: 6.12 ms against 6.08 |
| Reach structs' fields through one view of memory (kept) | Not timed apart. Fields had 0.35 ms of a screen, and half of the loading of a shared set-up. |
| A Python that was built with profile-guided optimisation | 2.4% of the build, and 1.3% of the screen. We had expected a quarter of the interpreter's time. It runs each line once between kernels, so it probably waits for memory. |
| Hand a fine score its screen, which it repeats | The screen is 4 to 19% of a fine score. Not built, as results lack the worst switch. |

## What stands in the way

One compiled path could remove at most the 1.8 ms of Python from a wiring of 21 to 25, and half of that is the pricing and the checks, with their refusals' words. It was not built, and the aims of 1,000 and 1,800 core-seconds for teams 01 and 03 are missed.
The loops handle 17,000 edges and as many trunks at 3 to 12 ns each, and the canonical order scatters the runs in which a genome lays them.
To reach 10 ms the screen must do a third of its work, and the key would need a definition that a genome's blocks can answer. Stored wirings keep their keys, so that is not ours to change.
