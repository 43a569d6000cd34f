# Partly filled groups, and what a tier is

## The problem

The prototype's genome needed divisors everywhere. Real orders have 1,016 GPUs (127 servers, a
prime) or 144-port switches, and then almost no gene value is legal.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How is a pod given? | By its size, with the last one partly filled | By the number of pods, as in the prototype: 72 leaves in 5 pods gives pods of 15, which splits the 8 leaves of a set of rails |
| What does a partly filled pod get? | All the upper switches of a full one | Fewer would be cheaper, but each spine is one plane of the core above it, and the planes would no longer meet |
| How are an upper tier's switches numbered? | With planes interleaved | Block by block: the tier above could not both keep those planes and split them further with one stride |
| What does `max_tiers` count? | Hops from the nearest GPU | The genome's tiers: a cable list has none, and one graph can come from genomes with different numbers of tiers |

By that count ZCube has one tier, since every one of its switches faces GPUs.

## Textbook builds

A Clos's top tier has a number of switches that divides the uplinks below it. Fewer switches would
hold the ports, but each leaf would have unequal links to them, and the build would block. The price
shows when the uplinks are prime. Oversubscribed leaves keep the exact ratio (42 uplinks and 84 GPUs
on 128 ports) and leave a few ports idle. The search is free to beat both.

`multi-plane` gives each port of a GPU its own Clos. Some publications use the name for one plane
for each rail, which is `rail-only` here. It is built both with top-of-rack leaves and with rails, so
that the family's best is a fair baseline.
