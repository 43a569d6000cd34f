# Gradients chunk by chunk

**Problem.** Up to 0.7.0, nine tenths of a stage's gradients left with its last micro-batch's first backward pass. Under interleaving most of them do not exist yet.
Llama 3 70B on 1,024 H100s (`tp` 4, `pp` 4, two chunks) showed 0.020 s of gradient traffic, though the first chunk's 4.73 GB a NIC need 0.095 s after the last pass.
In one search with half that batch, `dp_overlap: 0.6` had moved the pick from 200G to 400G.

**What Megatron-Core does** (`schedules.py`, `training.py` and `distributed_data_parallel.py` at ff7fe98d):

- Under `align_grad_reduce`, the default, stage s scatters a chunk s backward passes after that chunk's last. What is left follows the last pass.
- It gathers the first two chunks at once, and chunk c + 1 at s forward passes before chunk c's first.
- Only the first chunk of the first stage has buckets. Any other chunk's first pass waits for all its weights.
- With no interleaving, only the first stage scatters during its last pass.

**Design.** `Schedule` gives those turns, and `Data` makes a node for each chunk, in a chain. All stages read that graph. `dp_overlap` is now the most that may run beside passes.
`dp_schedule: eager` is the old graph, which stored campaigns keep.

| Option | Result |
| --- | --- |
| Lower `dp_overlap` to 1 - 1 / v | Not built. It misses the unequal chunks, the later stages' delay, the gathers, and each call's latency. |
| `dp_overlap` of each chunk | Not built. It would expose a further tenth that Megatron hides, in twice the calls. |
| A node for each chunk | Chosen. The gradients and weights add 0.10 s in all three stages. |

**What went wrong on the way.**

- The report still said 0.077 s. It booked the part of a reduction that NVLink would take anyway under "Traffic within servers". A reduction that crosses the fabric now has all its time in "Gradient traffic".
- The fine stage's sketches stopped, since they only followed transfers of up to 8 tasks. The limit now grows with the chunks.
- The screen's hold-up terms [assumed the old graph](bugs/screen-takes-chunks-as-one-exchange.md).

**Left out.** The first chunk's buckets, of at least a million weights a replica, count as one or two calls. With no interleaving, Megatron starts a stage's gather only when its first activation arrives. Here all stages start at once.

Its cost to a screen is in [the next entry](collective-latency.md#cost).
