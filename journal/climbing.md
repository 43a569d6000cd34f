# Climbing from finds

The list and the neighbours ([the bug](bugs/plain-wirings-left-to-chance.md)) had been added with nothing tuned. This time every result was logged with its origin, and
each miss was printed beside the nearest member that the run had. [docs/search.md](../docs/search.md#how-much-it-finds) has today's figures.

Until [the regression](#mending-the-regression), all runs here are single seeds, with screens cut off at 0.5 s. Each reference pools that campaign's runs, so small differences mean nothing.

## Where finds came from

A find is a result that the front did not match within half the tolerances. These are finds in 1,000 results after the first 16,000, before any change:

| Origin | `256-hashed` | `unlike-nics` |
| --- | --- | --- |
| Neighbours of the front | 47 | 26 |
| Bred | 5 | 11 |
| Drawn | 0 | 0 |

A parent soon uses up its near mutations. Its later children are then mostly grafts and changes of stride or fold, which almost never paid. So the climber takes the near moves of
each find once, and learns which moves pay. On `256-hashed` those are the links and sizes of dimensions. On `unlike-nics` they are uplinks, and other ports over the same servers.

## What was missed, and why

`tests/search/test_missed.py` has these genomes.

| Campaign | Missed | Why | Now |
| --- | --- | --- | --- |
| `unlike-nics` | Leaves and spines in four pods, with a mesh over the spines | Not listed. The mesh's stride must equal a pod's spines, so every change of uplinks broke it. | Listed, and side links follow their tier |
| `unlike-nics` | Crossed tiers of 64 GPUs a leaf with 32 links of 800G. Runs overpaid by 70%. | Listed only at 1:1 and 2:1, and two genes away | Listed at 1:2, and a move |
| `unlike-nics` | Four planes of spines over two of leaves, joined by rings | Not listed, and two changes away | Listed, and a move |
| `unlike-nics` | Leaves of 96 GPUs, where the front had 128 | Counts moved by one or by two times | A move |
| `two-nics` | Two tiers of 400G beside two of 200G | Not listed, and no move added a network | Listed |
| `256-hashed` | A second port on leaves with no other links | The same | A move |
| `2048-two-cards` | A mesh of 400G beside one of 200G. The run overpaid by 12%. | The same | Listed |

The last was found in a held-out run, so that campaign's later runs are not held out.

## The steps

Each cell is the share matched, the share near the fastest, and the overpay.

| | `unlike-nics`, 30,000 | `256-hashed`, 40,000 |
| --- | --- | --- |
| 0.4.0's search | 61.8%, 77.9%, 7.2% | 90.7%, 97.7%, 3.1% |
| The first list and neighbours | 71.4%, 80.8%, 70% | 88.7%, 88.3%, 4.5% |
| The climber, and wider moves | 65.7%, 77.3%, 70% | 93.6%, 94.5%, 2.7% |
| Meshed pods and split planes | 96.6%, 95.1%, 45% | |
| Moves drawn by the square of their gain, and every move from lasting members | 87.9%, 89.8%, 52% | 95.0%, 82.8%, 5.3% |
| By the cube, with crossed tiers at 1:2 and second networks | 95.9%, 94.0%, 2.2% | 95.9%, 96.1%, 2.7% |

In those last runs the lasting members' neighbours gave under 2 finds in 1,000, against 16 for the climber's. So they get a ninth of the budget while the front moves.
On `two-nics` after 25,000, a version between the last two had 94.3%, 96.0% and 2.1%, and 0.4.0's had 89.7%, 100% and 0.2%.

## The verdict

The list fills the first quarter of a small budget. Three runs that met the aims at 40,000 had matched only 70% to 89% of their own front by then. For a while the first quarter was therefore held only
to the designs near the fastest. That promised less than 0.4.0 did, so the rule is back: the first quarter must match 98% of the whole front too. In 29 prefixes of tuning runs that missed an aim, the first half never matched more than 94.3%, so its 99% stops them all.
Judging by the first three quarters would not: one of those had 99.7% there.

Under the relaxed rule, three of the seven held-out runs that met the aims said `settled`. Their logs were replayed under the full rule, which leaves one: `1152-racks` at 100,000.
Both runs of `512-experts` become `moving`. No run that missed an aim says `settled` under either.
The runs of `1152-racks` were not repeated after a long list [kept its families' draws](bugs/settled-on-less-than-was-promised.md), which adds some tens of screens.

A catalogue of twelve switches on racks of 72 lists 122,000 wishes. Under the relaxed rule its run said `settled` at 40,000, 50,000 and 80,000, and `moving` in between.
Its log was not kept, so whether it settles under the full rule is not known.

## Wrong guesses

- That a better local search was the main thing. On `unlike-nics` the climber alone gained nothing, and two more structures on the list gained 30 points.
- That smaller copies of the hard campaigns would do for tuning. At 1,024 and 2,048 GPUs every search matched 96% or more.
- That the missed crossing needed a stride and a fold at once. It needed twice the links.

## Mending the regression

On four small campaigns that had been held out, that search's worst seed of 50,000 matched 94.9%, 99.1%, 97.1% and 93.8%, where 0.4.0's matched 91.8%, 99.9%, 99.0% and 96.4%.
Those four were then used for tuning, and three new ones were written before any of them was run. For each miss, the run's nearest wiring of the same niche was printed, with that niche's tries.

| Campaign | Missed | Why | Now |
| --- | --- | --- | --- |
| `2048-two-cards` | Spines that join a GPU's ports and keep its rails apart | Not listed, and no move changed planes with their stride | Listed, and a move to every cut |
| `2048-two-cards`, `1152-racks` | Leaves of 51, 103 or 108 GPUs, which fill a switch | Only breeding filled switches | Moves that fill leaves, meshes and spines |
| `2048-two-cards` | A network for each port, with unlike leaves | Only grafts led there | A move, and unlike pairs are listed |
| `2048-two-cards`, `384-pipelines` | Crossed tiers on different rails | Not listed | Listed |
| `512-experts`, `1152-racks` | A slower ring or slower uplinks on the ports that are left | Added links were always the fastest | Two moves |
| `384-pipelines`, `512-experts` | Pairs of leaves beside rails with no links | Not listed | Listed |
| `384-pipelines` | Rings of 16 and 15, where the front had 16 and 14 or one ring | One size moved at a time | Two moves |
| `2048-two-cards` | Niches that came within a tolerance of the front and had under 20 tries | The climber never got down to their rank | The scout |

The climber's share fell from 60% to 40%. Draws found next to nothing after the first 8,000 results, so they give way sooner. The front's members are varied niche by niche, where the fastest went first.
The front now forms earlier. On `512-experts` the first quarter of 50,000 matches 98% of the reference, where 0.4.0's matches 93%. That is why more runs say `settled` under the same rule.

Two or three seeds a variant could not separate the shares. Without the scout, two of four runs on `2048-two-cards` matched under 97% near the fastest, and with it none of six did. Then a fresh seed with the scout
matched 91%, so its worth is not shown.

Wrong guesses:

- That the climber's share was the fault, and should follow what it has lately found. Late in a run it finds about twice as much for each try as breeding, so that rule would have kept it near 60%. It was not built.
- That the scout should reach four tolerances behind the front. It then took a sixth of the late results, for under one find in 1,000.
- That breeding should leave the newest finds to the climber. With less `lead` and more `wear`, `384-pipelines` matched 75% near the fastest, against 88%.

## What is left

Each campaign that was looked at closely showed another plain family that the list lacked, so more are likely. The [bug's file](bugs/plain-wirings-left-to-chance.md) names the next.
The other misses are mostly wirings of four or five parts, with rings or dragonfly links of odd sizes under ECMP, 1 to 2 tolerances ahead of the front.
