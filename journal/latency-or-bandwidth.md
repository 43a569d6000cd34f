# Telling latency from bandwidth in a ring test

**Problem.** The fit read one number, the largest message's bus bandwidth. A made-up ring of 512 GPUs with links at 0.92 and NCCL's latency fitted 0.53, with "0.0% unexplained", and 0.53 raised a pick's price by 11%.
Argonne's runs on Polaris (`argonne-lcf/alcf-nccl-tests`, NCCL 2.21, up to 1 GiB) fitted 0.73 on 32 GPUs and 0.62 on 2,160.

The options, worked by hand but for the last:

| Option | Made up (0.92) | Polaris, 32 | Polaris, 2,160 |
| --- | --- | --- | --- |
| Subtract the latency that the model gives a ring | 1.0 | 0.73 | About 1 |
| Subtract that of the tuner's protocol, LL128 | 0.69 | 0.73 | 0.74 to 0.79 |
| The slope between the two largest messages | 0.92 | 0.73 | 0.60 |
| The slope, only where the sizes lie on a ring's line | 0.92 | 0.73 | Asks for a ring and larger messages |

The second looks like the wanted answer, and is chance. That run was no ring: its line has 2.5 ms of latency, and the same job's ring gathers never take under 17 ms. It was a tree, whose speed is not the links':
under NCCL 2.18 the same test on as many servers reached 18.7 GB/s in place of 29.1. Nothing in those files gives the links' efficiency, so the fit refuses them.

Two sizes are not enough for a slope either. In SimAI's table for 512 GPUs, 4 and 8 GiB give an efficiency of 1.15, probably since the protocol changes between them.

**Rule.** If the model's latency is under 5% of the time, and the two largest sizes show under 10%, the largest message is fitted as before.
Otherwise three sizes must have one slope within 3%, and show at least half the model's latency. That also fits `nccl_latency`. Any other test is refused, with the size to run.
