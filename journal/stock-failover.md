# Failover and relays as stock software has them

## The problem

`failures.port_failover` was true by default, while the manual said both "as with stock NCCL" and "false, as in NCCL by default".
The pick charges each wiring for its stops, so the default decided whether a second port was worth buying.

## What the sources say

| Source | Finding |
| --- | --- |
| NCCL 2.32.7, `src/transport/net_ib/p2p_resiliency.cc` | `NCCL_IB_RESILIENCY_PORT_FAILOVER` is 0 by default. |
| The same, `src/gin` and `net_ib/gin.cc` | Nothing there names failover or resiliency. It exists only for the sends of `net_ib/p2p.cc`. |
| DeepEP at 009ee50a | It sends through GIN, and no file has either word. |
| RCCL at 57e58688, `src/rccl_wrap.cc` and `graph/paths.cc` | PXN is off by default. It is on from 64 ranks on gfx942, and from 32 on gfx950. The first communicator decides for the whole process. |

None of this was run on hardware.

## What was chosen

- `port_failover` is false by default. A job whose experts can cross the fabric by DeepEP stops even when it is true.
- `deepep_failover` says that something below DeepEP hides a dead port, such as a bond. It also lets stored campaigns keep their meaning.
- Each workload has its own stops, by its weight. A claim that a wiring survives needs all of them to.
- The resilience objective still assumes failover. Without it every wiring would have the same value, and the front would lose the wirings that a buyer who turns it on needs.
  The firmness table tries the other setting, so that buyer sees what it would change.
- `cluster.pxn` is a flag. A threshold on the expert group was the first plan, until the source showed that RCCL keeps its first answer. No preset is an AMD GPU, so nothing sets it by itself.

With two 200G ports on each of 64 GPUs, the default rates give 1.9 stops a year, where they gave none.

## What is left

Without failover every switch's failure counts as a stop, although a job would often outlast a spine's. Results do not say how many switches are leaves.
On 16,384 single-port GPUs the 256 spines are 1.6 of 242 stops a year.

## Cost

No screen or fine score changes, or takes longer. `tests/simulate/routing/test_transport.py` has the cases, and the naive twin agrees on 100 wirings without PXN.

## The demo's pick

That of `examples/16k.yaml` became a rail-only wiring with one port a GPU, in which a leaf cuts off 256 GPUs. That is right under the model, since without failover a second port is only a second thing to fail.
By hand, from the README's pick and the screen of the best kept wiring with two ports: the latter trains for 0.5% more as the file stands, 0.3% less with `port_failover`, and 1.0% less with `deepep_failover` too.
The pick had said how often a job would stop, but not that this setting decides it. It now does.
