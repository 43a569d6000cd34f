# Plain traffic

## The problem

Only transformer training could be stated. Cache transfers and broadcasts of weights cross the fabric between other GPUs than any ring does,
so a wiring that is thin just there looked free.

## Options

| Option | Outcome |
| --- | --- |
| A training job with a dummy model, and one more `Parallelism` | Not built. The dummy's fields would be stored, checked and shown. |
| A second, simpler pair of simulators | Not built. Failures, bounds, placements and hashing would all be written twice. |
| Its own section and its own step graph, run by the same stages | Chosen. Neither stage's kernels changed. |

The stages need messages of one size in a round. So each size is a collective, and all are sent at `Moment.LAST`. The screen's *mix*, made for
an all-reduce beside the last passes, then adds their loads link by link. On 12 random matrices it equals a count of bytes to six digits.

A step needs some computation. With none the ideal step is 0, and so is resilience. A small transfer would also weigh as much in the geometric mean as
a job that is all network. The default is 1 s, which `check` prints.

`random-pairs` shuffles hosts, not GPUs. A tensor group sends rank to rank, and the screen's table of roles is square: single GPUs shuffled over racks of 72 would
give nearly every pair of racks roles of its own. That was reasoned, not tried. A pattern of all pairs was left out for its size.
Scattered training jobs share their rounds by sending to the next server. Plain traffic does not, since that would lose a matrix's incast.

## Figures

One run each, in processor time on a busy machine.

| Traffic | Wiring | Screen | Fine | Screen's time | Fine's time |
| --- | --- | --- | --- | --- | --- |
| Random pairs, 4,096 to 12,288 GPUs | fat-tree | 1.109 s | 1.112 s | 45 ms | 64 ms |
| | hpn | 1.086 | 1.085 | 22 | 104 |
| | zcube | 1.239 | 1.241 | 451 | 502 |
| | dragonfly | 1.369 | 1.388 | 24 | 352 |
| 56 sizes between eight sets of 2,048 | fat-tree | 1.866 | 1.865 | 123 | 681 |
| | hpn | 1.752 | 1.755 | 30 | 864 |
| | zcube | 2.969 | 2.923 | 118 | 615 |
| | dragonfly | 7.372 | 7.388 | 87 | 646 |

Random pairs have no symmetry, so every failure is simulated by itself. That is why they are dearer than training on ZCube.
