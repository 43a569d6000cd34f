# Attacking the model

A search is the best tester that a model has: it collects whatever the model flatters. So the checks
here are run on the members of fronts, not on random wirings. All judgements are model-labelled.

```sh
python -m validation.attack.fronts benchmarks/teams/07-forwarding.yaml DIR --gpus 1024 --gains
python -m validation.attack.fronts benchmarks/teams/07-forwarding.yaml DIR --gpus 16384 \
    --evaluations 400 --members 12 --switches 4
python -m validation.attack.shapes
```

## The hole that mattered: the wrong switch was failed

On the first front of `07-forwarding` at 1,024 GPUs, several members had a fine resilience well above
their screen's: 0.949 against 0.863. The first guess was GPU forwarding, but half of them did not
forward. Failing every switch in the fine stage gave 0.903. Of 25 members, 12 overstated resilience by
0.025 to 0.046, and 6 of 16 on `02-llama-spray` by over 0.01. There were two causes.

1. The screen worked out the pipeline's staggering once, on the healthy fabric, and added it to every
   failure. Where two stages share a link, losing a leaf of the first stage doubled that stage's time
   alone but not the time with all stages sending, and looked free: 3.544 s against 3.720 s. A failure
   that only crowded the shared link was charged in full: 3.891 s against 3.541 s.
2. The fine stage failed only the screen's worst switch and a close second. When that one proved
   harmless, it reported no slowdown at all, and the wiring went straight onto the front.

| Mend | Cost | Result |
| --- | --- | --- |
| Fail every switch in the fine stage | Hundreds of runs at 16,384 GPUs | Not tried in the product |
| Also fail the first GPU's unlike leaves, and any listed switch that may be worse than the worst so far | At most a run for each port, and none if the screen chose that leaf | Overstated by over 0.01: 0 of 47, and 1 of 30 |
| Re-route each stage's lone load under every failure in the screen | One more small load a failure | Screen minus fine resilience, 95th percentile: from 0.051 to 0.006 |

The last two were kept. The true worst was one of the first two leaves in all 25 members, as their stage
ends the step and nothing hides its all-reduce. `tests/attack/test_worst_failure.py` keeps three of
the wirings.

## The fronts after the mend

Unseeded searches: 3,000 evaluations at 1,024 GPUs, with up to 25 members examined and up to 48 switches
failed in each; 400 at 16,384 GPUs, with 12 members and 4 random switches. The last two rows are
searches of 100,000 that started from the textbook, with 20 members and 3 or 4 random switches. So at
16,384 GPUs the search for a hidden failure is only a sample.

| Campaign | GPUs | Most resilience lost to another switch | Most step time gained from the fixed shuffle, % | Members that can deadlock, % | Switches short of cages, % |
| --- | --- | --- | --- | --- | --- |
| `01-dense-ethernet` | 1,024 | 0.0004 | 0.4 | 84 | 3.9 |
| `02-llama-spray` | 1,024 | 0.0013 | 0.0 | 48 | 0.7 |
| `04-big-domains` | 1,024 | 0.0094 | 0.9 | 64 | 5.0 |
| `05-tenants` | 1,024 | 0.0003 | 2.1 | 40 | 2.0 |
| `07-forwarding` | 1,024 | 0 | 0.0 | 30 | 3.3 |
| `01-dense-ethernet` | 16,384 | 0.0004 | 0.3 | 8 | 0 |
| `02-llama-spray` | 16,384 | 0 | 0.3 | 0 | 3.0 |
| `04-big-domains` | 16,384 | 0 | 0.0 | 0 | 8.1 |
| `05-tenants` | 16,384 | 0.0012 | 0.0 | 0 | 0 |
| `07-forwarding` | 16,384 | 0 | 0.1 | 0 | 0 |
| `01-dense-ethernet`, in full | 16,384 | 0.0070 | 0.5 | 30 | 0.6 |
| `examples/16k.yaml`, in full | 16,384 | 0 | 0.6 | 20 | 0 |

Every member fits its racks and its ports, pro rata, and every cable spans its two racks, by a check that
shares no code with the floor plan. None beats a floor worked out from its FLOPs and ports.
The 0.007 is hash noise: on the two members that showed it, other seeds move one failure's time by up
to 1.6%. Under ECMP at this size, differences in resilience below 0.01 mean little.

Two members were worked in full from first principles.

| Member | From first principles | Fine stage |
| --- | --- | --- |
| GPT-3 on eight rails of 400G | 2.118 s with no fabric, + 5.59 GB x 30/16 at 50 GB/s = 2.328 s, before pipeline sends | 2.334 s |
| Llama 70B on four switches of 200G | 3.359 s + 4.54 GB x 62/32 at 25 GB/s = 3.711 s; with a relay carrying two GPUs, 4.063 s | 3.717 s and 4.075 s |

## What an architect would object to

**Deadlock.** The cheap end of a small front is mostly rings of leaves, and full searches add a few
leaf-to-leaf links to a Clos to carry the packed ring without a hash. Shortest paths over either can wait
on one another in a cycle, which stops a lossless fabric. Refusing such wirings would also refuse ZCube
(it has such a cycle on the full `01` front), and a lossy transport has no such limit. So no score changed,
and each design's routing notes now say whether it can deadlock. The test peels away links that wait on
no other, on the screen's merged network, and agrees with listing every path on 60 random wirings.

**Cages.** Ports mix pro rata, but one cage holds copper or optics, at one speed. The search fills switches
to the last port, so some would need a cage more than they have: two thirds of them in the worst member.
The catalogue does not say what a cage is, so this stays a stated limit. The exports count cages by speed
alone. Expect to swap a few copper links for optics, or to free a port.

**The fixed shuffle.** The guess was that the search would breed for it. It hardly does: the mean gain on
each front is at most 0.1%, and most are negative. Single members gain 1 to 2% with 16 servers, or with a
`scattered_share` of 0.4. More shuffles would cost a run each, and the stress table already shows three.

**Thin uplinks.** With 16 stages, 7.8:1 rails come within 2% of the step time of 2.5:1 ones. That
is real in the model: only the first stage's all-reduce is exposed, and the others have finished by then.
It would not hold for software that waits for all stages before it reduces.

**Relays.** A dead GPU uses the next live one, so four neighbours on one leaf all fall on one relay. The
fronts therefore interleave a server's GPUs between planes. Relays cost only scale-up bandwidth.

## Are the gains real?

Each textbook build that no cheaper one matches was set beside the cheapest member that matches it.

| Front | Saving | Why |
| --- | --- | --- |
| `01`, 1,024 | 0% on rail-only; 11% on a 4:1 fat-tree | One switch a rail is already the best. The 11% member can deadlock. |
| `02`, 1,024 | 5 to 18% | None of the three members can deadlock. |
| `04`, 1,024 | 16 to 35% | Mostly a weak baseline: textbook rail-only gives each of 64 rails its own switch, and the search puts eight rails on one. |
| `05`, 1,024 | 0% on rail-only; 5 to 15% on the rest | Two of the three that save can deadlock. |
| `07`, 1,024 | 0 to 17% | All three that save can deadlock. |
| `01`, 16,384, in full | 10 to 22% on eleven Clos builds; 0% on ZCube | Most put two or four GPUs of a server on each leaf, in separate planes, under 400G uplinks and full spines. One of the eleven can deadlock. |

## A screen error left in

With `order: [tp, pp, dp]` on thin wirings the screen is too slow, because only the first stage's all-reduce
is credited with the stagger. These are its errors against the fine stage on 150 re-checked wirings.

| Rule | `02`: 5th, 50th and 95th percentile, % | Mean size on `02`, `07` and `04`, % |
| --- | --- | --- |
| First stage only (kept) | -0.7, 0.9, 15 | 3.4, 0.4, 0.5 |
| Every stage | -15, -0.1, 2.5 | 3.5, 0.1, not run |
| Every stage, with the lead scaled by the stages that share the link | -4.4, 0.4, 6.5 | 2.0, 0.6, 0.8 |

No rule wins everywhere, and the final scores come from the fine stage. The price is a wide re-check band.

## Shapes

Seventeen shapes went through `check`, both stages, the exports and a short `run`, with every textbook
design that fits. None broke. (24,576 GPUs was run only before the two mends.) The stages differ by up to 5.5% on them, most where expert groups straddle
servers. The laws in `tests/attack/test_laws.py` hold in both stages.
