# Trying any outage

## The problem

Only single switches could be failed. A buyer faked two spines by editing an exported list, and could not fake a leaf at all, since the edited list had to be priced.

## What is simulated

| Option | Verdict |
| --- | --- |
| Let the screen's failures take a set of switches | They re-route only what one switch carried, and every kernel of theirs knows one node. |
| Give each dead port a switch of its own | Ports would keep their places, but a plane would become 16,384 leaves. |
| Route what is left afresh (chosen) | Both simulators take it as any other graph. It is what a job meets that starts during the outage. |

The stress test already did that, with one fault. It worked out the ports' positions again from the damaged graph, where a leaf's partner may have no GPU left that shows its place. Ports now keep their positions, for the stress test too.
One switch down then agrees with the screen's own failure of it. A position that no GPU has any more is left out, so one plane of four costs a third, and a leaf of that plane doubles a ring's time.

NCCL 2.32 gives up a connection that has lost two devices (`p2p_resiliency.cc`). `must_restart` does not know that, so it is too kind to a running job that loses two ports of a GPU.

## Which GPUs are cut off

Finding the fewest is NP-hard, and the exact search of `losses.py` gives only a count, for one switch. So GPUs are sorted by the islands that they touched and still touch, and the larger sets stay.

A wrong guess: servers were sifted first, and then single GPUs. The two passes could give up opposite sides of one rift, 80 GPUs where 48 would do. Holding the worst pair against all pairs found that.

A job is judged among its own GPUs, or a rift between two other sets could stop it by the luck of which one was given up.

## The worst pair

A fabric of 16,384 GPUs has 6,000 to 23 million pairs, and one outage takes 10 to 200 ms. But once one switch is down, the screen covers every second one by its symmetries and bounds, for about the work of a screen.
So three first switches cover three times as many pairs as there are switches.

With those three firsts, against every pair of 76 textbook wirings of 256 GPUs:

| Search | Misses |
| --- | --- |
| The worst singles, and one of each other tier | 4 of the first 28 |
| Also the seconds of the worst pairs, as firsts | 3 of 28 |
| Also a fatal switch beside each count of GPUs in each tier, and the fault above mended | None of 76 |

Of six larger wirings that were tried afterwards, one had a pair 3% slower than the one found. Small clusters get more firsts than three.
On 40 finalists of the ten teams the search took 0.1 to 2.3 s before its last two steps were added.

## What an outage costs

Means over five teams' finalists, for one dead link, under a profiler:

| Step | ms |
| --- | --- |
| As first written | 147 |
| Of that, `np.unique`'s hashing in the count of GPUs | 65 |
| Of that, renaming the switches and sorting the servers into classes again | 32 |
| With no count where no link is a lifeline, and with untouched servers keeping their classes | 13 |

What is left is half routing. The whole wiring routes in 2 ms, but one dead link breaks its symmetries.

## Through each interface

`python -m benchmarks.buyer` ran once at each size on 32 idle cores, with no cached bytecode, which slows every start. These are seconds, for the picks of its three bids:

| | 288 GPUs | 16,416 GPUs |
| --- | --- | --- |
| A server's first outage | 4.4 | 5.3 |
| Later ones by the client: a leaf, a rack, 1% of links | 0.02 | 0.04 to 0.07 |
| The page's request | 0.06 | 0.09 |
| The worst pairs | One switch | 0.39 |
| `evaluate --down` | 4.9 | 5.9 |
| `explain --down` | 5.1 | 8.1 |
| Flaps as a future, with its search | 5.4 | 40 |

Both picks have one port a GPU, so those outages mostly cut the jobs off, and little was routed. One that is routed adds 10 to 200 ms for the teams' finalists.
With bytecode, on the idle machine, `evaluate examples/16k.yaml fat-tree --down` took 2.7 to 3.0 s for two switches, and 2.8 to 3.1 s for 1% of the trunks, in three runs each. At 256 GPUs it took 1.9 to 2.0 s, and a plane of the buyer's first pick took 2.5 s.

So the command only just meets its 3 s, and nearly all of that is starting up. Of 4.3 s under a profiler, imports took about 1.5, loading kernels 0.85, placing the packed jobs 0.85, building the wiring 0.25, and the outage itself about 0.2.
Placing only the packed jobs saved 0.75 s. The command could ask a service that is already warm, as the Python client does.

One case is slow in itself. Team 10's ZCube carries transit traffic through its leaves, and with 1% of its links down it has no symmetry left. It took 53 s, of which 95% were pieces of healthy routing.
`evaluate` now does those in forks on every core, with the same bits, and takes 17 s on 32 cores. A server's child still does them in turn.
