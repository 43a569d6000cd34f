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

## Not done

- **A full-size wiring can still have a price and no order.** Of 300 genomes from four teams' samples, `benchmarks/16k-parts.yaml` prices 204. The widest gap is 0.6%, but one has no order, and passes the count.
- **The price does not leave out those models,** so the front still shows 600190 at 17% below its order. An added model that fits only some switches would split a class, and could so raise the price.
- 901326, 900020 and 600035 pass the count. Their cages suffice only if every wide connector is full, which depends on the bundles.
