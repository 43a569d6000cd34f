# Counting each switch's own cages

## The problem

Every buildable wiring should get some order. Two small quotes had a price and none (rich seeds 901212 and 901754), and five had gaps of 5 to 20%. I took both of the first for failures of the bundling, as the message said. Only one was.

- **901212 cannot be built.** Its switches have 23 links and 16 cages, and only cables of up to 6 m go two to a cage. Two switches have 10 longer links, and so need 17. The price pooled them with switches that have four.
- **901754 can.** Two hosts on one 2x4 shuffle can share a leg at either of their two leaves, and only one of those is full. The bundler saw a tie, and often chose the other.

## What each change gave

| Change | By itself |
| --- | --- |
| A wiring is refused if some switch has too few cages on every model, by a count that lets a cage mix any media | 901212 has no price, and the refusal says by how many cages. An added line only adds room, so it still cannot raise a price. |
| An order's programmes leave out the models that fail that count | The proved gap of 600190 went from 19.9% to 0.02%, and its time from 8.6 to 0.5 s. That of 800027 went from 4.8% to 0.02%. Both orders had been the cheapest all along. |
| While there is no order, each shape of shuffle is tried alone, and legs are shared first at full switches | 901754 has an order, 6.2% over its price, in 12 s. |
| The largest exact programmes have no bounds on their variables | Seed 902274 had not ended after four minutes, and now takes 5 s and is proved. |

The last was found by chance. With presolve off and bounds of 10,000, HiGHS stayed in one step after its first answer, and ignored even its own time limit. Turning off symmetry, restarts or heuristics did not help. Presolve did, but had been turned off for stalls of its own. I did not find the loop, so another programme may yet stall.

On 274 fresh quotes from seed 902000, of which 249 have orders, the first three changes made two orders cheaper, by up to 0.3%, and none dearer, in the same 385 s. The last changed no order, lost two proofs of optimality, gained one, and took 5% longer.

The count takes 0.06 ms of a price's 12 at 16,384 GPUs.

## The count in the price

Two things were left. The price still counted on models that lack the cages. And one of 204 full-size wirings passed the count, and had no order after 46 s.

We had blamed the greedy bundling for that wiring, and meant to try hill-climbing. Printing its stuck switches showed that no bundling could help. Each GPU has both its links in one connector, so only two GPUs with the same two leaves can fill a 2x2 shuffle.
A leaf with 194 such links has one connector to spare. But 24 leaves have four odd sets of twins each, and so need two more.

| Change | By itself |
| --- | --- |
| The count adds the lanes that the last of some twins leave dark, where no other host, switch or cable could fill them | That wiring is refused when it is priced, which proves that it has no order. |
| Each set of a class's models is capped by the switches that have cages enough on any of them | The orders of 600190 and 800027 are 0.02% over their prices, where they were 20% and 4.8%. |

Splitting classes by the models that fit would do the second too, but an added model could then raise a price. Caps on all the sets are Hall's condition, so an added line only loosens them.
With both, 1,000 searched wirings of `examples/16k.yaml` take a mean of 11 ms to build and price from `benchmarks/16k-parts.yaml`, and 14 ms when the machine is busier. All of the first 200 have orders, in a median of 0.27 s. Two take over 2 s, and the longest 8 s. Three are over 0.5% above their prices.

## Not done

- 901326, 900020 and 600035 pass the count. Their cages suffice only if every wide connector is full, which depends on the bundles.
- Three more starts for an order's search were tried on 11 to 16 small quotes with gaps of 0.7 to 8%, and none is kept:

| Start | Result |
| --- | --- |
| Without each of the price's parts in turn | Two orders fell, by 0.2% and 1.2%. One rose by 1.5%, as the exact programme then had less work. |
| With no shuffle, or no shared leg, even once the work is spent | Two of 11 fell, by at most 0.4%. |
| Without the discount on the whole order, whose threshold many prices sit on | On four quotes, nothing over 0.01%. |

The worst of those, 930026, is 1.6% over 0.7.0's order. That one moves cables between phases, and ours does not.
