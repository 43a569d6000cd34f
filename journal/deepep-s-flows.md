# DeepEP's own number of flows

## The problem

Every message had `flows_per_pair` flows, so a GPU had 16 to each other server of eight. Raising that changed the rings too.
DeepEP at 009ee50a allocates 65 queue pairs, or 129 without fast atomics (`deep_ep/buffers/ep.py`). One is for notices, and the channels take the rest in turn (`get_qp_mode`).
They join a GPU to its counterpart in each other server.

## The model

`deepep_flows` is 64, the lower count. The model still has a message for each two GPUs, so those flows are shared among the group's members in a server: 8 a pair on servers of 8, and 1 on racks that hold 64.
Each pair of ports gets that many, as for NCCL, which flatters GPUs with several ports a little.

DeepSeek-V3's hashed expert traffic on 1,024 GPUs takes 4.504 s in place of 5.02 s, just as with `flows_per_pair: 8`. Late wirings of teams 03, 08, 09 and 10 became 0 to 3% faster in the screen.

In the screen a motif has the size of its flows, which scales only the second moments. So a mix of rings and all-to-alls is still one load, and any count takes the same time.

## Keeping the fine stage cheap

Stand-in flows already kept a transfer to 16 hashed flows a link, or 65,536. They have the mean, the variance and the skew of all flows.
But DeepEP's transfers now rose to those limits, and a replay spelled out several flows for each leg. Seconds for a fine score, on 10 late wirings:

| Design | Team 03 | Team 08 |
| --- | --- | --- |
| Two flows a pair, as before | 0.88 | 0.70 |
| 64 flows, with the old limits | 0.95 | 0.81 |
| One flow a leg in replays, and no more hashed than two a leg | 0.89 | 0.76 |
| The same with one a leg, and 8 a link | 0.81 | 0.73 |
| That, spraying the rest even where it takes four times the hops | 0.81 | 0.68, but no gain on teams 09 and 10 |

The fourth row was kept, with at least 16,384 hashed flows, so that small cases stay exact. Jobs with one or two flows a pair are untouched.
On 16 wirings, with the step's mean change from hashing every flow:

| `deepep_flows` | Team 03, s | Team 08, s |
| --- | --- | --- |
| 64, all hashed | 1.43 | 1.08 |
| 0 (two a pair) | 0.91 | 0.64 |
| **64** | **0.93** (-0.12%) | **0.72** (+0.04%) |
| 128 | 0.85 | 0.77 |
| 512 | 0.93 | 0.95 |

So time is flat on team 03, and **still grows on team 08**. A transfer with fewer than 16 flows a link gets no stand-ins, since so few would not show how its links collide, and its replay sorts every flow.
The growth ends where every transfer has that many.
After the fine stage was made quicker, nine members of team 08's front took 0.71, 0.71 and 0.79 s with 0, 64 and 512 flows. So the default now costs nothing, and 512 cost 12% more.

An earlier prototype drew each link's load from the screen's moments, and hashed nothing. It made re-checks 2.0 and 1.6 times cheaper on teams 10 and 09, but only 1.2 times on team 03, where one step moved by 2.4%.
Its variance was 14 to 25% too high where GPUs forward, and it could not tell that a draw has no route. It pays for wide groups and not for many flows, so it was left out here.

## Cost

Processor time before and after, run side by side on a busy machine. The first column is `python -m benchmarks.evaluator --every 8`, and the others are 40 and 6 late wirings.

| Team | An evaluation, ms | An exact screen, ms | A fine score, ms |
| --- | --- | --- | --- |
| 03 | 27.2 to 27.6 | 35.6 to 36.3 | 757 to 721 |
| 08 | 30.2 to 30.7 | 63.4 to 63.0 | 624 to 656 |
| 09 | | 93.8 to 94.1 | 5,049 to 5,336 |
| 10 | | 227 to 245 | 5,113 to 4,956 |

At 1,024 GPUs a final score took 15 s with two flows a pair, and 17 to 18 s with 64 to 512 to a server, as it made more replays.
