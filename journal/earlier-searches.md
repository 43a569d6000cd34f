# What the searches of 0.3.0 and 0.4.0 found

These figures are of earlier breeders and simulators, and were not measured again. [docs/search.md](../docs/search.md#how-much-it-finds) has today's.
Those that do not name a release are of 0.4.0.

## The re-check

`python -m benchmarks.search.recheck ID` re-checks what a finished campaign left out: the rest of its screen front, and the 2,000 wirings nearest to that.
The table has that check on recorded searches of `benchmarks/teams/`, one seed each, with the waves replayed. The reference is the screen's whole front and
the 2,000 nearest to it, or 1,500 on team 10. The rule was tuned on teams 01, 03, 05 and 06. The searches dropped screens of over 0.4 to 1 s, and **five were cut short**,
so a whole campaign of those may need more. In rows marked *, up to a third of the picks had no recorded score: they were given a guess, and match nothing here.

| Team | Screens | Re-checks (target 1,000) | Their core-s | In the reference | Fine front matched (99.5%) | Near the fastest, at a quarter of the tolerances (95%) |
| --- | --- | --- | --- | --- | --- | --- |
| 01 | 100,000 | **1,131** | 805 | 5,580 | 99.8% | 99.2% |
| 02 | 100,000 | 513 | 102 | 4,037 | 100% | 98.9% |
| 03 | 100,000 | 973 | 749 | 5,036 | 100% | 98.5% |
| 04* | 30,000 | 474 | 564 | 3,432 of 3,650 | 100% | 98.4% |
| 05* | 100,000 | 644 | 367 | 5,280 of 5,292 | 99.96% | 99.4% |
| 06 | 79,000 | **1,143** | 858 | 5,269 | 100% | 97.1% |
| 07 | 100,000 | 492 | 63 | 4,287 | 100% | 100% |
| 08* | 90,000 | 676 | 588 | 5,834 | 99.85% | 96.7% |
| 09* | 30,000 | 967 | 2,756 | 3,372 | 99.9% | 98.2% |
| 10* | 10,000 | 561 | 2,436 | 2,627 | 100% | 100% |

Designs can lie beyond that band. With 2,600 further re-checks in team 03's reference, 99.9% and **91%** were matched.

## At 16,384 GPUs

```sh
python -m benchmarks.search.families --out runs --cores 8 --slow-s 1 --misses --seeds 41 42 43 44 45
python -m benchmarks.search.families --out held --cores 8 --slow-s 1 --held-out --seeds 41 42 43 44 45
```

These figures were measured with 0.4.0's search, which had neither the list nor the neighbours.
Each budget takes about 40 minutes of one core. Runs start from the textbook and are bred as a busy service breeds them. Screens of over 1 s are dropped.
A reference pools all of a campaign's runs, including some by the earlier breeder and some that are spent inside single families.
Campaigns marked * were not used for tuning. Time stopped 19 of the 50 runs with five seeds, at 60,000 to 98,000 of their 100,000 evaluations.

The figures are the worst of five seeds. In brackets are those of 0.3.0's breeder under the same model, from two to four seeds.

| Campaign | Budgets pooled | Matched | Near the fastest | Overpay there | Seeds that meet all three |
| --- | --- | --- | --- | --- | --- |
| The aim | 10 | 99% | 99% | 3% | 5 |
| `triple-pipeline`* | 9.2 | **98.2%** (69.8%) | 99.6% (19.6%) | 1.3% (27%) | 2 |
| `unlike-nics`* | 8.3 | **89.2%** (74.2%) | **88.1%** (57.9%) | **7.2%** (51%) | 0 |
| `racks-72-quad`* | 7.5 | 99.6% (99.2%) | **96.1%** (95.3%) | **4.2%** (7.0%) | 0 |
| `radix-128-pairs`* | 9.7 | 99.5% (94.7%) | **97.1%** (96.2%) | **Unbounded** (unbounded) | 3 |
| `two-dual-nics` | 25 | 100% (98.8%) | 100% (95.4%) | 0.3% (3.3%) | 5 |
| `no-single-fault` | 16 | 99.0% (97.2%) | **98.6%** (94.5%) | **5.3%** (14%) | 2 |
| `two-nics` | 44 | **94.8%** (78.0%) | **97.6%** (74.6%) | 1.2% (142%) | 0 |
| `four-ports` | 23 | **98.2%** (85.0%) | **93.8%** (49.6%) | **44%** (unbounded) | 0 |
| `mixed-speeds` | 33 | **91.5%** (70.7%) | **97.6%** (0%) | **Unbounded** (unbounded) | 0 |
| `racks-72-experts` | 11 | **95.0%** (95.9%) | **95.5%** (96.3%) | **41%** (41%) | 0 |

Overpay is unbounded if the front has nothing as fast and as resilient as some design. With one seed each, `three-ports`, `racks-72`, `radix-64`,
`radix-96` and `relays` meet all three aims. `quad-tenants` matches **95.5%**, and all near the fastest.

**A search can miss good wirings.** Most that are missed belong to a family that it found, and depend on an odd size or set of side links.

**`settled` can be wrong.** The aims are that no run which misses says it, and that four in five of the others do. By its first two conditions alone, 8 of the 39
runs above that miss said it. The [journal](missed-families.md) has what was tried.

## Against known fronts

The figures from here to "The breeder's time" were measured with 0.3.0's model and breeder.

```sh
python -m benchmarks.search.protocol --cores 8      # lists shares of about 15 minutes each
python -m benchmarks.search.protocol --cores 8 --shares 0 1 2 --out runs
python -m benchmarks.search.figures runs --plot search.png
```

Every method uses the production screen, and `start_from_known` is false. A campaign's reference front
pools all runs of all methods and the textbook builds. It is a lower bound on the true front: a design
that no run found is not counted as missed. The campaigns are in `benchmarks/search/suite.py`. The two
marked * and all these seeds were never used for tuning. The runs were on AMD EPYC machines.

![Matched share and hypervolume against evaluations](../docs/images/search.png)

Each seed has 100,000 evaluations. The figures are the worst seed's.

| Campaign | Seeds | Reference: points, evaluations | Matched | At 0.1% of step time | After 10,000 | Textbook all matched by |
| --- | --- | --- | --- | --- | --- | --- |
| `256` | 5 | 325, 2.7 million | 99.1% | 94.5% | 92.6% | 3,981 |
| `1k` | 5 | 1,298, 1.3 million | 99.8% | 94.6% | 98.5% | 1,122 |
| `16k` | 9 | 6,189, 1.1 million | 98.0% | 97.9% | 83.3% | 1,995 |
| `288-forwarding` | 5 | 602, 2.7 million | 100% | 98.3% | 96.2% | 355 |
| `256-hashed`* | 5 | 441, 1.1 million | 95.5% | 94.8% | 94.6% | 1,000 |
| `1016-tenants`* | 5 | 1,217, 1.1 million | 99.9% | 99.5% | 97.0% | 1,413 |

The protocol's runs lacked the mutation that splits leaves, and seven `16k` seeds of nine missed the
family that it was then written for. With it, four seeds match 98.1-99.7% after only 20,000 evaluations.
On `256`, `1k` and `256-hashed` it makes no clear difference after 25,000.

**A seed can miss a whole family.** At `256-hashed`, three of five missed
some folded two-port wirings, all of which they match at twice the tolerances. All seeds together
matched every point of every reference.

The `enumerated` campaign's space has 294,731 distinct wirings, all scored. Each of five seeds matched
all 61 points of its true front within 10,000 evaluations.

## Rivals

The rivals are random draws, and pymoo's stock NSGA-II on our genome and on the paper's encoding, with
three seeds each (two at `16k`). Repeats and unbuildable proposals cost them nothing, and they skip slow
and sprawling wirings as the search does. Each cell has the rival's median final share, its median
evaluations, and the fraction of those in which our worst seed got there.

| Campaign | pymoo, paper's encoding | pymoo, our genome | Random |
| --- | --- | --- | --- |
| `256` | 20.6% from 52,000: 1/83 | 68.6% from 100,000: 1/40 | 63.1% from 100,000: 1/40 |
| `1k` | 53.9% from 50,000: **1/44** | 54.9% from 100,000: 1/89 | 85.8% from 100,000: 1/50 |
| `16k` | 14.3% from 7,300: **1/6** | 56.5% from 33,000: 1/12 | 56.4% from 48,000: 1/17 |
| `288-forwarding` | 10.5% from 35,000: 1/177 | 6.8% from 94,000: 1/844 | 73.9% from 100,000: 1/50 |
| `256-hashed`* | 31.5% from 33,000: **1/33** | 59.0% from 71,000: 1/32 | 72.8% from 100,000: 1/25 |
| `1016-tenants`* | 0% from 141 | 68.4% from 90,000: 1/71 | 58.0% from 100,000: 1/112 |

The aims are 1/50 against the paper's encoding and 1/3 on our genome; misses are in bold. A rival with
fewer than 100,000 evaluations ran out of time (5 to 19 minutes on 4 or 8 cores) or made a million
proposals. The paper's encoding mostly repeats itself, and can hardly express 1,016 GPUs.

## In flight, and resumed

Five seeds each, with simulated workers that take each screen's real time:

| Final share, range of seeds | `256` | `288-forwarding` |
| --- | --- | --- |
| Up to 1,000 in flight | 99.1-100% | 100% |
| As many as the search allows, up to 8,300 | 98.2-100% | 100% |
| One at a time (stopped at 84,000-93,000, and at 30,000-97,000) | 97.5-99.7% | 99.8-100% |
| Killed halfway and rebuilt | 98.2-100% | 100% |

`python -m benchmarks.search.drift runs 256` times a sample of each run's wirings again on one machine. These
are 95% intervals for 1,000 in flight minus one at a time, after equal evaluations:

| Difference in | `256` | `288-forwarding` |
| --- | --- | --- |
| The front matched, points | -0.1 to +2.6 | -1.1 to +0.5 |
| Its slowest quarter to score, points | -0.5 to +3.5 | -3.1 to +1.4 |
| Mean screen of the wirings tried | -6% to +1% | -10% to -1% |

So the fronts show no drift. At `288-forwarding` the wirings tried are a little quicker. Against runs in
which every screen takes the same time (`--against even-times`), that difference is -7% to +2%.

## Bred on the workers, and taken over

```sh
python -m benchmarks.search.run 256 --methods production outsourced --seeds 1 2 3 4 5 6 --budget 20000 --out bred
python -m benchmarks.search.run 256 --methods production taken-over --seeds 1 2 3 4 5 6 --budget 50000 --out taken
python -m benchmarks.search.run 16k --methods production taken-over --seeds 1 2 --budget 20000 --out taken
python -m benchmarks.search.figures bred
python -m benchmarks.search.figures taken
```

The other figures on this page have no help from workers and no [bookmark](../docs/service.md#a-new-breeder). `outsourced` models workers whose children come back
320 proposals later. `taken-over` kills the search four times, and each successor breeds all that it may from the bookmark.

| Final share of these runs' pooled front | `256`, six seeds of 20,000 | `256`, six seeds of 50,000 | `16k`, two seeds of 20,000 |
| --- | --- | --- | --- |
| Neither | 98.3-99.7% | 97.4-99.6%, mean 99.0% | 97.4% and 95.6% |
| Bred on the workers, with a stock of 128 | 98.8-99.8% | | |
| Taken over | | 98.5-100%, mean 99.3% | 96.5% and 97.0% |

The methods differ by less than two runs of one seed do, which is up to 2.2 points. These runs are too few to
rule out a loss of half a point at `256`, or of two points at `16k`.

## The breeder's time

`ask` and `tell` take 157 µs of CPU for each saved result (138 to 172 µs by tenth of a campaign), on
an idle AMD EPYC core (`python -m benchmarks.search.breeding 16k --cores 8`). A rebuild from 100,000 results
takes 1.2 s. [performance.md](../docs/performance.md) has how many workers that keeps busy.

## Past the paper

```sh
fabricsearch run examples/16k.yaml --out DIR
python -m benchmarks.search.past_paper examples/16k.yaml DIR/results.jsonl
```

Each row is a family's fastest build at one bandwidth a GPU, with fine scores: cost, step time and resilience. They are from one run, with 1,158 re-checks.
"Beaten by" counts members of the front that are cheaper, as fast and as resilient. The last three columns compare the step of the cheapest
such wiring with the build's, under conditions that the search never saw. Those are fresh scattered placements alone, 5% of links down at
random (the median of three draws, in which each GPU keeps a link), and spraying.

| Build | Scores | Beaten by | Cheapest as good | Scattered | Links down | Spraying |
| --- | --- | --- | --- | --- | --- | --- |
| ZCube, 400G | $66.9M, 3.937 s, 0.651 | **0** | $69.8M, +4% | 14% faster | 18% faster | 1.7% faster |
| HPN, 400G | $86.7M, 3.947 s, 0.743 | 14 | $70.1M, -19% | 3.2% slower | Neither has routes | 0.5% slower |
| HPN, 800G | $201.6M, 3.808 s, 0.885 | 2 | $172.9M, -14% | 2.7% faster | Neither has routes | Equal |
| Rail-only, 200G | $59.1M, 5.235 s, -0.062 | 43 | $47.9M, -19% | 16% slower | 2.7% faster | 4.9% slower |
| Rail-only, 400G | $78.5M, 4.026 s, -0.016 | 68 | $65.3M, -17% | 11% slower | No routes | 2.3% slower |
| Rail-only, 800G | $140.8M, 3.846 s, -0.016 | 55 | $76.4M, -46% | 1.3% faster | 29% slower | 2.0% slower |
| Rail-optimized, 200G | $59.1M, 5.232 s, -0.062 | 43 | $47.9M, -19% | 16% slower | 2.8% faster | 4.9% slower |
| Rail-optimized, 400G | $111.9M, 4.027 s, -0.031 | 203 | $65.3M, -42% | 9.5% slower | No routes | 2.3% slower |
| Rail-optimized, 800G | $199.1M, 3.859 s, -0.016 | 82 | $70.6M, -65% | 1.6% faster | 26% slower | 2.2% slower |

**Nothing found beats ZCube on all three scores.** For 0.4% less, a wiring is 1.7% slower but has resilience 0.741. For 4% more, a relative is faster and more
resilient (0.700), and its lead grows under each stress. It has two crossing tiers on each rail, one of them folded, joined by 800G links. Thirty
relatives that the genome cannot express were all worse under 0.3.0's model ([journal](past-zcube.md)).

HPN is beaten by 14% to 19% of cost, by two-tier fabrics with separate planes and 800G uplinks. That gain survives scattering and spraying, within 3.2% of step time.

The rail fabrics are beaten by 17% to 65% of cost. Their resilience is negative because one switch cuts GPUs off, which is not so for the winners at 400G and 800G.
**The tie in step time does not survive the stress tests.** The winners are up to 16% slower when jobs are scattered, and up to 5% under spraying. With links down, they
are up to 29% slower, or some of their GPUs have no route to each other.
