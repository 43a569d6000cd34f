# Placing a wiring on a site

## The problem

The floor was one endless room. A plan for 9,216 GB300s put 70 kW and 8,211 cable ends into one rack. In NVIDIA's two-plane B300 design every GPU had both
leaves in one rack, whose loss cut off 512 GPUs. Four halls could only be faked as rows 120 m apart: every switch then stood in one of them, with 13,824 NIC links
of up to 266 m. And 64 GPUs took 9.646 s a step whether their two racks were 2.4 m or 40 km apart.

## One placer

A second placer for sites would have been safe for stored plans, but would repeat the medians, the search and the distances. So the old one became the
case of one hall, one height, one plane and no limit on power. On 1,092 sampled wirings of the benchmark's ten campaigns it gives the same racks and lengths.

| Placing, mean over each campaign's sample | Against the old |
| --- | --- |
| With halls, heights, power and planes in its loops | 9 to 13% slower: 15 to 58 µs |
| And a length reused while the two racks stay the same | From 5% faster to 5% slower |

## Power depends on the plan, and the plan on power

Lengths choose the optics, and optics are half of a switch's power.

| Option | Outcome |
| --- | --- |
| Place, buy, count each rack and repeat | Not built. It needs each switch's modules in every evaluation, and need not settle. |
| Every cage full, as on a nameplate | Not built. A half-filled switch would take a third more than it needs. |
| The hottest optics on offer, for the ports in use | Chosen. It is sound whatever the lengths. |

The B300's switch gets 2,028 W, so nine fit in 20 kW and its two planes fit in exactly 44 racks, but not in 43. With racks unlimited it takes 46, for shorter cables.
Its multimode optics really draw 1,900 W, so ten would have fitted: the allowance costs 6% of a rack's power. One very hot long-haul optic in the catalogue costs more.
The switch's model can also change with the lengths, under modules or `max_watts`. The wiring is then placed again.

Planes take turns among a hall's network racks, and open another's only when their own are full. First come, first served was rejected on paper: leaves would
claim the racks unevenly, and leave one plane's spines with none.

## Switches that join halls

The hall with the shortest cables is best for every route of a tree. On a mesh with nearly equal routes it puts all spines in one hall, and doubles the load of
that hall's routes: 16 links against 8 in the test. A greedy choice by free capacity would fill the nearest hall's routes, which every later spine needs too.
So there are two attempts, nearest and in turn, and a limit that does not bind changes nothing. Links never take a longer way round, since a length would then
depend on the order of laying.

## Latency

| Option | Outcome |
| --- | --- |
| A delay for each link, inside the routing kernels | Not built. Twins and symmetries would be lost, since like switches stand in unlike racks. |
| The distance between the two GPUs alone | Free, but two-tier wirings then look as good as pods, though a hall's own traffic passes through spines 40 km away. In the test that misses 0.54 s. |
| That distance, and a table of detours by pair of halls and length of path | Chosen. One search from each hall's first GPU fills it. |

Detours never fall as paths grow, so bounds and the ranking of failures stay sound. The two racks 40 km apart now take 9.918 s by the screen and 9.915 s by the fine stage.
Without a site, delay counts only in a room over 200 m across. Below that it is under the default 1 µs of one hop, and leaving it out lets a changed floor plan reuse every score.

Prices can move a switch to another hall, by changing its model. So a new quote compares each wiring's old and new detours, and leaves its score behind if they differ.

## The search

No leaf that would straddle a hall is proposed. At first only spans that divide the halls were legal, as in the figures below; now leaves [begin again in each hall](bugs/unequal-halls-allowed-only-tiny-leaves.md). The list begins with a Clos or a mesh in each hall, and textbook Clos designs gain three tapers.
A route's excess feeds the near misses, as a cost's does. What each of these gains alone is under [Figures](#figures).

## Figures

The search ran on 7,680 GPUs in halls of 80, 80, 40 and 40 racks, with 256 links a route, no textbook builds and 3,000 evaluations. Each cell has two seeds, against the pooled front of its case.

| Case | Search | Front matched | Pick's extra training cost | Proposals refused |
| --- | --- | --- | --- | --- |
| Dense model | All | 94%, 86% | 0.1%, 0.6% | 3,754, 3,692 |
| | Straddling leaves legal | 90%, 84% | 0.7%, 0.4% | 6,267, 5,519 |
| | No list of halls | 98%, 92% | 0, 0.3% | 4,047, 3,720 |
| Dense, `max_oversubscription: 1` | All | 92%, 92% | 0.1%, 0.1% | 9,796, 11,665 |
| | No list of halls | 64%, 72% | 0, 0.1% | 9,740, 9,950 |
| `ep: 256`, on 12.8T switches | All | 87%, 90% | 0, 0 | 3,826, 3,771 |
| | No list of halls | 84%, 93% | 7.1%, 0 | 3,351, 4,072 |

The guess that the list always helps was wrong. A dense model is content with two tiers and thin uplinks, and the list only delays those. It pays where a hall needs its own bandwidth.

`python -m benchmarks.halls TEAM --sample 100` times the same wirings, from genome to full screen:

| Team | One room | Four halls | Ratio |
| --- | --- | --- | --- |
| 01 | 16.19 ms | 16.93 ms | 1.05 |
| 02 | 17.27 | 18.13 | 1.05 |
| 04 | 20.01 | 21.03 | 1.05 |
| 06 | 20.54 | 21.80 | 1.06 |

Of team 06's extra millisecond, 0.2 ms were detours and 0.1 ms placing. Most of the rest was pricing the other plan.
