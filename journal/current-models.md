# The traffic of current models

Public recipes and routers were tried against 0.5.0. Three inputs gave wrong traffic in silence, and
the hints on unknown keys led to a fourth.

| Case | 0.5.0 | Right | Now |
| --- | --- | --- | --- |
| DeepSeek-V3's all-to-alls at `ep` 32, 64, 128 and 256, GB a GPU | 36.9, 47.7, 51.1, 52.8 | 31.9, 47.1, 73.2, 90.5 | Each within 1.5% |
| Nemotron 3 Super, whose tokens are narrowed to a quarter | 571 GB, 173 GFLOP a token | 143 GB, about 85 | 143 GB, 88, and 120 billion weights as published |
| A dense FP8 job beside a sparse one, whose rates are three times apart | One rate for both | A rate for each | A workload's `gpu_tflops` |
| `mtp_layers: 1` | "did you mean moe_layers?", which drops 93% of the expert traffic | Not modelled | Refused as that |

None of these changes costs time in a screen: they change only the bytes and seconds of a job, which
are worked out once a campaign. None of the ten teams of the benchmark uses the DeepSeek preset, narrowed tokens or a
rack's preset, so their picks do not move.

## A router's groups

The preset said `node_limit: 4`, after the paper's "at most 4 nodes". The router knows no nodes. It
keeps four of eight groups of 32 experts, and a group is a server only at `ep: 64`. The right values
are from a simulation of that router with random scores. In servers that a token reaches:

| Option | 4 servers | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| The router, simulated | 3.12 | 3.95 | 5.73 | 6.86 |
| A limit of four servers (0.5.0) | 3.61 | 4 | 4 | 4 |
| Four groups at random, then eight of their experts at random | | 3.63 | 5.33 | |
| **Each kept group has one visit, and the rest fall at random** | 3.14 | 4 | 5.71 | 6.85 |

The obvious model, in the third row, is 7 to 8% low. A group is kept because its best experts score
well, so a kept group is hardly ever left with no visit. Simulating the router inside the product would be
exact, but it would put a million random draws into every campaign's set-up and into the bits of its scores.

The chosen rule overstates a router that keeps nearly all its groups: it would give 7 servers for seven
groups of eight, where no limit at all gives 5.3. So the smaller of the two is taken. That is within 6%
for six of eight.

**What failed.** With six groups on eight servers the rule is 21% low, since it takes a server's experts to
begin at a group's edge, and most then straddle two groups. No published router has such groups. On racks of 72
the server that sets a stage's size is the last and emptiest, which does end at an edge. So this was left.

`node_limit` stays, with its documented meaning, for a router that does count servers. Stored campaigns
state it, and are read with one group, so the preset's new fields do not reach them.

## Hints

The hint was the nearest field by `difflib`, with its usual cut-off of 0.6. Raising the cut-off cannot work:
`mtp_layers` and `moe_layers` score 0.8, as does the honest slip `prize`, and `gpu_pflops` and `gpu_tflops`
score 0.9. What tells them apart is that a slip stays within one word, keeps its first letter, and needs a word
long enough for one letter not to be the meaning. So keys are compared word by word under those three rules.
Words of hubs and recipes are looked up in a table, which says what to state or that the thing is not modelled.
All else gets the list of keys and no guess.

## Parts that work together

NICs and cables served every protocol, so a quote from two vendors gave Ethernet switches with
InfiniBand-only NICs and optics. They now take a `protocol`, and one with none fits all, so stored
bills stay. A protocol that no switch has is refused: `ib` beside `infiniband` would otherwise take a part out of the
quote in silence. Each protocol's catalogue keeps the whole quote's list of speeds, since a floor plan's trunks are
indexed by it and are made once for all protocols. A quote with one protocol takes the same path as before.
