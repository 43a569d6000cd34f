# NCCL's algorithms and latency, and rings over long links

**Problem.** A ring paid 1 µs a link between servers, and nothing for its ranks. Llama 7B under FSDP lost 1.5% from 128 to 2,048 H100s, against a published 37% (arXiv 2411.13055, at second hand).
Yet every step paid for the ring's longest cable: 50 km cost 229 ms, where a chunk's four crossings take 0.9 ms.

## One class for each algorithm and schedule

Two files tested for the string `"ring"`, and the screen had 1F1B's bubble in its formulas. `Algorithm` now gives rounds and overhead, and `Schedule` gives turns and the bubble. That move left the proof's digest as it was.

## Which latency

NCCL 2.32.7's tuner (`src/tuning/ring.cc`, `pat.cc`, `cost_model.cc`) adds a latency for each step to the bytes' time, for each of three protocols.
The first plan was to charge the protocol that it picks. That is LL128 in nearly every case that matters here, and the measurements refuse it:

| | Measured | With LL128's latency | With Simple's |
| --- | --- | --- | --- |
| Llama 7B, step on 2,048 GPUs over that on 128 | 1.6 | About 1.1, by hand | 1.60 |
| 256 MiB on 1,024 GPUs (SimAI's `nic_ratio.csv`, read as a gather at 400 GB/s), ms | 6.5 | 3.5, by hand | 6.0, by hand |
| 1 GiB | 8.5 | 5.7 | 8.1 |
| 8 GiB | 28.1 | 27.0 | 27.7 |

So a ring is charged the cheaper of Simple and LL, and LL128 counts only in the choice of algorithm. **These figures informed that choice, so they are no independent test of it.** No constant was fitted.

A sum is not the whole truth. Argonne's gathers on 1,024 A100s take 44 to 46 ms from 256 MiB to 1 GiB: the larger of latency and bytes, with seven times NCCL's latency. SimAI's lie nearer the sum, so the sum stays, and `nccl_latency` scales it.
It makes [one published all-reduce](bugs/all-reduce-over-two-racks-is-too-slow.md) worse, and that over twenty racks better (83% too fast, now 42%).

Raising `hop_latency_us` was no cure, since it penalises tiers. The overhead does not depend on the wiring, so it is also in the infinitely fast fabric's time, where it tightens the bounds.
A backward pass's gather and scatter of shards became one send. As two, each got computation by its bytes, which hid too little of the gather once latency outweighed them.

## Which algorithm

The tuner knows the NICs' speed, and a job here must not depend on the wiring, so it assumes 400G. PAT then wins below 1.1 MB a rank. The true limit is 0.55 MB at 200G and 2.2 MB at 800G.
`host_gbps` would have been nearer, but a new quote may change it and reuse scores.

Once rings had their latency, whole all-reduces needed the tree that NCCL gives them: 3.2 GB on 4,096 GPUs takes 61 ms round a ring and 19 ms on trees.
The tuner ignores the wiring, and so can choose badly. On a 4:1 fat tree of 256 GPUs its tree takes 34 ms, and a ring 20.
Its caps for each channel, and the 1.4 by which it raises a ring all-reduce's latency, are left out.

## Long links

A chunk takes every step of its ring but one, so a step now has the mean of those delays. The 50 km case costs 0.9 ms in all three stages.

Detours needed more. A fat tree with spines in both halls has a long path between any two leaves, and each step paid it. Only the steps that leave a leaf do.
The wiring now says how many servers lie within so many links of its first GPU, and the ring how far its steps go. On 64 servers, 8 to a leaf, a chunk's way round is 14 flights by hand, 15.8 here, and was 126.

Buffers are still assumed to cover the round trip. NCCL's default of 4 MiB a channel does not at 50 km, and the manual says so.

## Cost

Processor time of a whole screen, on 30 wirings of each team's sample (`benchmarks/samples`), with the four settings in turn in one process on a busy machine.
The first column has the settings of a stored campaign. The step is that of the fastest of those wirings.

| Team | ms | Chunks alone | Latency alone | All | Step: chunks | Latency | All |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 01 | 19.7 | -0% | +9% | +2% | +3.8% | +0.4% | +4.4% |
| 02 | 22.1 | +1% | -0% | -0% | +0.0% | +0.0% | +0.0% |
| 03 | 25.0 | -3% | +14% | -1% | -1.2% | +0.5% | -0.8% |
| 04 | 51.5 | +2% | +6% | +4% | +0.0% | +1.4% | +1.4% |
| 05 | 25.8 | +1% | -1% | -1% | +0.0% | +0.1% | +0.1% |
| 06 | 39.6 | +7% | +3% | +4% | +0.8% | +0.0% | +0.8% |
| 07 | 22.5 | -2% | +19% | +1% | +0.0% | +0.1% | +0.1% |
| 08 | 39.4 | +0% | -0% | -1% | +0.0% | +1.1% | +1.1% |
| 09 | 68.9 | +4% | -0% | +4% | +1.9% | +1.9% | +3.8% |
| 10 | 90.6 | +0% | -5% | -4% | +2.6% | +24.8% | +28.1% |

Latency changes only numbers in the screen's tables, and "All" includes it, so its 9 to 19% are probably noise. The interleaved teams pay up to 7% for their chunks. Two fine scores of each team took as long as before, within 0.2 s.
Team 10 has a ring of 16,384 ranks and a short step. Team 03 got faster by the screen, whose later stages no longer scatter beside their last pass.

`python -m benchmarks.evaluator --every 20` gave a mean of 50.9 ms an evaluation before, and 50.1 after. That says little: its samples hold fronts of the old model, so the share of whole screens moved,
from 0.50 to 0.20 on team 09 and from 0.16 to 0.39 on team 10. The samples must be recorded again.

## The published runs

No training run's error moved by more than a point. MegaScale's six came nearer, by 0.3 to 1.0 points, and Qwen3's three moved away by 0.1 to 0.2.
