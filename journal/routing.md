# Routing rules

**Problem.** Both stages must route alike, and the screen skips failures by symmetry, so no rule may
depend on how switches or ports happen to be numbered.

## Prototype figures

- Shortest paths alone leave a two-port NIC half idle: ZCube's DP phase took 40 ms on them and
  20.6 ms on all port pairs, and failures looked free.
- Losing a leaf slowed a rail-optimized fabric 1.14 times if its GPUs relayed over seven NICs, and
  2.0 times over one. One relay is what software does, so that is the rule.
- A search used free GPU forwarding for 20 of 144 front points. Forwarding, the host link and the
  scale-up link therefore all have capacity.

## Decisions

**Pairing ties.** Least total length leaves ties even in ZCube: two GPUs of one row can use lengths
0 + 2 or 1 + 1. Breaking them by port number would have made planes unlike each other and cost the
automorphisms. We prefer the most even lengths (ZCube then uses only direct links, with no hashing),
and share what still ties. Counting all best pairings is a dynamic programme over sets of ports,
which is why a GPU may have at most eight. Two ports have a closed form.

The price: two ports in one plane tie, and make four flows where separate planes make two. Under ECMP
the first searches of `examples/16k.yaml` did prefer one plane, by about 0.5% of step time (4.089 s
against 4.112 s for otherwise equal wirings). It stayed at first, as software could open those flows.
But it could as well open them over two planes, which is what `flows_per_pair` is for, so the gain was
only a difference in what we assumed. Now a hashed message takes one pairing.

| Which pairing | Result |
| --- | --- |
| The first, in both stages | Not built: it depends on how twin leaves are numbered, so the screen would lose its automorphisms |
| Each in turn, by the sender's rank | A leaf pair's collisions going up and coming down became independent, and one plane was 2.5% *slower* than two at 64 GPUs |
| The first in the fine stage, but each in turn over direct links, half of which would else be idle | One plane and two agree within 1% at 64 GPUs, in both stages. Kept only between twin leaves: elsewhere [the stages differed](bugs/stages-pair-ports-differently.md). |

The screen takes each tied pairing to be equally likely. That leaves its means and symmetries alone,
and only a flow's second moment changes: share x whole size, in place of share squared.

**Forwarding only where needed.** On paper, letting GPUs forward whenever the limit allows made some
wirings worse, as a path through a GPU ties with one through a spine, and it made every network
16,384 nodes larger. In BCube the even pairing also runs through the receiving GPU itself, so there
the least even one wins.

**Splitting per hop or per path.** Equal weight for every shortest path makes a failure a simple
conditioning, with an easy bound. Switches split per hop, though, and a packet simulator would
disagree on irregular wirings. Per hop it is; the bound needed a short walk instead.

**All-to-all by rail.** Sending expert traffic only between GPUs of the same rail, as some libraries
do, would have cut the flows eightfold. It was rejected unbuilt: it gives rail-only fabrics a routing
that the others are not asked about, and has no clear meaning for groups that straddle servers.

## Relays, as NCCL can make them (simulator 3)

**Problem.** Until 0.3.0 any message could relay through any GPU at either end if that shortened its
path. Where a 72-GPU rack shares one leaf with the next rack, every message found that leaf, and the
tie rule sent nearly all through one NIC: 2.125 s for an all-reduce of 85 ms. The twin had the same
rule and agreed. Only a bound that knows no routing shows such a fault, so that is now a test.

**What NCCL does**, from `ncclTopoGetNetDev` and `ncclTopoComputePaths`. For point-to-point traffic it
looks for the GPU that has the peer's device number among its communicator's GPUs in this host, and
if there is none it keeps its own NIC. The relay is set up from GPU to NIC only, so never at the
receiving end. It is never told what the switches join. Port failover defaults to off. We read this and
ran none of it.

| Rule | Verdict |
| --- | --- |
| Spread the relays over all equally near GPUs | Not built. The 8 GPUs on the shared leaf would still carry 72 GPUs' load. |
| Always relay to the receiver's rail if that GPU is a member, as NCCL does | Not built. A whole server that sends to half of one puts two GPUs' load on four NICs, which breaks the law, and fat trees would pay for hops that gain nothing. |
| Relay to that rail when it is shorter | Not built. With 8 GPUs a server and 12 a leaf it is shorter for four rails only, which then carry double. |
| Choose relays by load | Not built. Routes would depend on other servers' traffic, and servers that are wired alike would no longer route alike. |
| **Two members swap ports, if that is shorter in all** | Kept. Each NIC gives up one message for each that it takes, so the law holds by construction. On aligned rails it is exactly PXN. |

Where a message has no route of its own, the relay is the next member from the *sender*. Counting from
the receiver's rail would send all of a four-rail rack's traffic for absent rails through four NICs.

Rings get no relay. NCCL builds each host's channels from the GPUs that it has, so where a group holds
other GPUs in one host than in the next, its rings cross rails too.

| Screen step at 18,432 GPUs in racks of 72, sprayed, s | Rail-only | Rail-optimized | Fat tree |
| --- | --- | --- | --- |
| Dense, 0.3.0 | 1.888 | 2.014 | 3.336 |
| Dense, with swaps | 1.888 | 1.889 | 1.889 |
| Experts in groups of 64, 0.3.0 | 3.716 | 5.124 | 29.92 |
| Experts, with swaps | No route | 3.717 | 3.717 |

Both rows of each pair have 0.3.0's workload model. With servers of eight nothing moved.

## Losing a server with its last port

The count of lost GPUs is made before any simulation, for every switch at once, and also decides
`survive_any_switch`. It could have asked whether some message of the campaign loses its route. That is
exact, but would route every failure first. It asks instead whether any two GPUs' own ports are parted, which is stricter in one case: a
rail-only plane beside a full Clos does not survive a leaf of the Clos, even for a job that keeps to rails.
In return a failure that loses nobody leaves every route and every relay possible, so the routing kernels
need not know the mode at all.

| 113 to 123 proposals at 16,384 GPUs | Team 01 | Team 03 | Team 07 |
| --- | --- | --- | --- |
| Lose servers, under `server` | 24 | 20 | 7 |
| Lose servers, under `port` | 83 | 102 | 75 |
| Refused for want of a route | 0 | 0 | 1 |
| The count under `server`: mean ms | 1.0 | 1.0 | 2.8 |
| The count under `port`: median, mean and most ms | 2.6, 17, 183 | 2.7, 13, 183 | 8.3, 24, 194 |
| Looking for a message with no route: mean ms | 1.9 | 2.7 | 1.5 |
| A re-check's search of the failures that lose none: mean ms | 9 | 20 | 9 |

The proposals were bred under the old rule, and the machine was busy. The count's tail is one pass over
the GPUs for each switch that splits its island. One walk of the block-cut tree would do them all.

The stress test takes 1% of links down. Under `port` that would cut some GPU off in nearly every draw
on any fabric with one port a GPU, and say nothing, so there each GPU keeps its last link.

## A wrong guess

Failing only the harmless switches looked like a filter. But the pacer took its first estimate of every
load from the probes of leaves, and a wiring whose every leaf loses servers has no probes.
