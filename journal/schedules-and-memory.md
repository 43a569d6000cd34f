# Pipeline schedules, uneven experts and memory

## The problem

A buyer faked DualPipe with 64 layers, eight virtual stages and doubled gradients, and a 96M fabric went from 0.4% behind the pick to 1.4% ahead.
Nothing checked memory: 671 billion weights on each GPU were accepted.

## Schedules

Both new schedules split a backward pass into the inputs' gradients, which the next stage waits for, and the weights' (W), which nobody does.
A turn now has a `Part`. W is a node with computation and no send, so neither simulator changed, and 1F1B kept its bits.

| Option for DualPipe | Verdict |
| --- | --- |
| Its V form, with `pp` stages that each hold two chunks | The same order of passes on each GPU, and no traffic between the copies. But DeepSeek's `pp: 16` would have to be written `pp: 8`. |
| Fold stages s and `pp` - 1 - s into one stage of the simulator | Exact rings, but every table of the screen takes a stage's ranks to ascend, and `pp` to count the stages. |
| Chunks `pp` to 2 `pp` - 1 as a mirrored copy, and one more round in the reduction (chosen) | A stage reduces both its chunks among its n replicas, and then exchanges its 1/n with the mirror stage. A GPU sends (2n - 1)/n of what it holds, as in one ring of 2n. |

Only the first was not obviously too much work, and none but the last was built.

A pair of passes is *fused*: both wait for both inputs, and send at the end. Two plain turns would let each send leave earlier than it can, and so understate the bubble.

The bubbles were held against the table in DualPipe's README, for `pp` from 2 to 16, with sends that wait and that do not:

- 1F1B and ZB1P agree to 0.5% of a forward pass, and all three hold the published numbers of micro-batches: `pp`, `pp` and `pp` + 1.
- **I expected DualPipe's formula to be exact, and ours came out 3.5% shorter.** The gap was exactly (`pp` / 2 - 1) (F - W) at every size. The formula holds where F equals W, and attention's scores make F the longer.

The screen against the fine stage, on 60 random small wirings and jobs, as the error in step time:

| Schedule | Cases | Mean | Root mean square | Range |
| --- | --- | --- | --- | --- |
| 1F1B, the same jobs | 60 | -0.4% | 4.8% | -24 to +16% |
| Zero bubble | 31 | -0.6% | 5.8% | -25 to +16% |
| DualPipe | 29 | -1.4% | 5.2% | -20 to +11% |

Left out: a fused pair does not pool its computation to hide both its all-to-alls, and W hides none. Both understate how well these schedules bear a thin fabric.
The exchange between the copies does not wait for the mirror stage, which ends at about the same time.

## Uneven experts

One expert has `expert_imbalance` times the mean load, and the others share the rest. So the effect falls with the experts on a GPU, and vanishes at `ep: 1`.
Giving all a GPU's experts that load would make a wide group no worse than a narrow one, which is the very thing that a buyer wants to see.
A stage's messages all have one size, so all grow to the busiest receiver's. That is right for its NIC, and too much for uplinks. Sizes by receiver would need a new kind of load in the screen.

## Memory

These figures are of 0.8.0. [The estimate's page](bugs/memory-is-overstated-for-leaner-software.md) has today's, and the terms that were read from Megatron-Core's and PyTorch's sources.

`python -m validation.memory` gave these. The first four are figure 1 of Korthikanti et al., as Calculon's validation lists it. That figure is itself computed, and leaves the embeddings out.

| Source | Published, GB | Ours |
| --- | --- | --- |
| Megatron 22B | 55.1 | 56.1 |
| Megatron 175B | 57.9 | 58.5 |
| Megatron 530B | 54.7 | 55.6 |
| Megatron 1T | 59.5 | 60.7 |
| torchtitan 8B, 32K tokens, measured | 83.9 | 45.2 |
| torchtitan 70B, measured | 71.9 | 37.1 |

torchtitan reports what the allocator reserved. I did not find where the other half goes; several copies of the logits are my guess.

Of the 38 runs in `validation/fine/training_runs.py` whose GPU is known, 33 fit. Five do not, although they ran:

| Run | Ours, over the GPU's memory | Likely cause |
| --- | --- | --- |
| DeepSeek-V3, twice | 144% | FP8 activations, BF16 moments and recomputed projections |
| GPT-OSS 120B, `ep: 8` | 110% | Not known |
| Llama 3 405B, twice | 110% and 102% | Our schedule holds more micro-batches than theirs, and shards no gradients |

At first an expert kept its output as well as its input, which put DeepSeek-V3 at 177% and a GB200 recipe at 113%. With the router's weight applied before the last matrix, the output is not needed. That change was made after seeing these runs, so they do not test it.

So the estimate is wrong in both directions, and only warns. A refusal rests on weights and optimizer state alone, and only on a memory that the file states.
A preset's memory is therefore no field of the preset: a stored campaign states every field, and would otherwise refuse a file that works today.
