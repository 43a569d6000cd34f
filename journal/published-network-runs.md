# Published measurements that test the network

**Problem.** Computation and the pipeline bubble decide all but two of the validated training runs, so they say little about the network's model. The aim was six more measurements that do, each within 10%, with nothing fitted.

**Result.** Of 34 held-out times from six publishers, 15 are within 10%, and the median miss is 11%. So the aim is met only in part. `python -m validation.fine.network_runs` prints the tables, and all three stages give the same figures.

## Method

A source counted if it gave a collective's time over several servers, with the GPUs and their number. Of a sweep we took 64 MiB, 1 GiB and the largest size, where given, out of place.
All cases and inputs were written down before any was predicted, and none was dropped. Each is a job that does nothing else, with the GPU's preset and default settings, on sprayed rails that do not block.
Two faults of the harness were mended after the first run. Attention on a million tokens added 5% to the two largest all-to-alls, and so flattered them. Two counts of servers visited were replaced by sampled ones, which moved 0.2%.

| Source | Assumed |
| --- | --- |
| Google, `GoogleCloudPlatform/cluster-toolkit`: the READMEs of `gke-a3-megagpu` and `dws-flex-start` | NICs of 1,600 and 3,200 Gbps a server, from Google's page on GPU network bandwidth |
| CoreWeave, `coreweave/nccl-tests`: the README's sample output | 400G. The text says 64 GPUs, but the ratio of its two bandwidths gives 96. The job's name has SHARP in it. |
| AWS, `aws-samples/awsome-distributed-training`: `micro-benchmarks/nccl-tests` | 3,200 Gbps a server, and 400 for p4de, shared equally by its GPUs. The ratio of bandwidths gives p5en's 128 GPUs. |
| Stas Bekman, `stas00/ml-engineering`: `network/exposed-communication.md`, FSDP's "comm alone" | 32 layers, no embeddings, gradients in BF16 |
| DeepSeek, `deepseek-ai/DeepEP`: `docs/legacy.md` (1) and the README (2) | Its tests count a token for its own server too. Sampling their router gives 1.993, 3.616 and 3.983 servers a token, and so the times. Version 2 has 256 experts in no groups, and we take SM90 for an H800. |
| Alibaba, `aliyun/SimAI`: `ata_ratio.csv` and `nic_ratio.csv` | They give shares of the NICs' speed and name no machine. We take H100s at 400G, and gathers, for which SimAI uses the second. |

## Held out

| Run | Measured, ms | Ours, ms | Error |
| --- | --- | --- | --- |
| Google A3 Mega, 16 h100, gather of 64 MiB | 0.52 | 0.39 | **-25.3%** |
| Google A3 Mega, 16 h100, gather of 1,024 MiB | 5.53 | 5.11 | -7.7% |
| Google A3 Mega, 16 h100, gather of 8,192 MiB | 42.67 | 40.34 | -5.5% |
| Google A3 Ultra, 16 h200, gather of 64 MiB | 0.29 | 0.24 | **-18.7%** |
| Google A3 Ultra, 16 h200, gather of 1,024 MiB | 3.11 | 2.78 | **-10.3%** |
| Google A3 Ultra, 16 h200, gather of 8,192 MiB | 24.49 | 21.79 | **-11.0%** |
| CoreWeave, 96 h100, all-reduce of 1,024 MiB | 5.81 | 6.36 | +9.5% |
| CoreWeave, 96 h100, all-reduce of 8,192 MiB | 43.98 | 46.75 | +6.3% |
| AWS p5en, 128 h200, all-reduce of 16,384 MiB | 92.17 | 93.14 | +1.0% |
| AWS p5, 16 h100, all-reduce of 64 MiB | 0.60 | 0.48 | **-20.3%** |
| AWS p5, 16 h100, all-reduce of 1,024 MiB | 4.61 | 5.57 | **+20.9%** |
| AWS p5, 16 h100, all-reduce of 16,384 MiB | 66.13 | 87.01 | **+31.6%** |
| AWS p4de, 16 a100, all-reduce of 64 MiB | 2.64 | 2.66 | +0.6% |
| AWS p4de, 16 a100, all-reduce of 1,024 MiB | 26.22 | 40.41 | **+54.1%** |
| AWS p4de, 16 a100, all-reduce of 2,048 MiB | 51.41 | 80.68 | **+56.9%** |
| Bekman, 32 b300, FSDP's traffic for Llama 8B | 92.46 | 68.68 | **-25.7%** |
| DeepEP 1, 16 h800, dispatch | 1.40 | 0.62 | **-56.0%** |
| DeepEP 1, 16 h800, combine | 2.72 | 1.18 | **-56.5%** |
| DeepEP 1, 32 h800, dispatch | 1.89 | 1.67 | **-11.6%** |
| DeepEP 1, 32 h800, combine | 3.73 | 3.21 | **-13.8%** |
| DeepEP 1, 64 h800, dispatch | 2.36 | 2.17 | -8.3% |
| DeepEP 1, 64 h800, combine | 4.68 | 4.16 | **-11.1%** |
| DeepEP 2, 16 h800, dispatch | 1.34 | 1.22 | -8.9% |
| DeepEP 2, 16 h800, combine | 2.89 | 2.36 | **-18.5%** |
| DeepEP 2, 32 h800, dispatch | 3.59 | 3.31 | -7.8% |
| DeepEP 2, 32 h800, combine | 6.96 | 6.39 | -8.2% |
| DeepEP 2, 16 b200, dispatch | 1.34 | 1.22 | -8.9% |
| DeepEP 2, 16 b200, combine | 2.57 | 2.36 | -8.4% |
| SimAI, 32 h100, all-to-all of 64 MiB | 1.21 | 1.03 | **-14.8%** |
| SimAI, 32 h100, all-to-all of 1,024 MiB | 17.13 | 16.13 | -5.8% |
| SimAI, 32 h100, all-to-all of 16,384 MiB | 271.26 | 257.73 | -5.0% |
| SimAI, 128 h100, all-to-all of 64 MiB | 1.91 | 1.35 | **-28.9%** |
| SimAI, 128 h100, all-to-all of 1,024 MiB | 23.69 | 20.23 | **-14.6%** |
| SimAI, 128 h100, all-to-all of 16,384 MiB | 357.91 | 322.22 | -10.0% |

## Not held out

The last three rows [decided which protocol a ring is charged](collective-latency.md), and the others are from the same table. So did Llama 7B's scaling under FSDP. Argonne's runs shaped the calibration, and its gathers have seven times NCCL's latency.

| Run | Measured, ms | Ours, ms | Error |
| --- | --- | --- | --- |
| SimAI, 64 h100, gather of 64 MiB | 0.42 | 0.48 | **+12.4%** |
| SimAI, 64 h100, gather of 1,024 MiB | 2.94 | 3.15 | +7.2% |
| SimAI, 64 h100, gather of 16,384 MiB | 44.04 | 45.91 | +4.2% |
| SimAI, 256 h100, gather of 64 MiB | 1.58 | 1.43 | -9.1% |
| SimAI, 256 h100, gather of 1,024 MiB | 3.61 | 4.09 | **+13.2%** |
| SimAI, 256 h100, gather of 16,384 MiB | 44.70 | 47.36 | +5.9% |
| SimAI, 1024 h100, gather of 64 MiB | 3.80 | 3.47 | -8.9% |
| SimAI, 1024 h100, gather of 1,024 MiB | 8.52 | 8.02 | -5.9% |
| SimAI, 1024 h100, gather of 16,384 MiB | 46.68 | 51.12 | +9.5% |

## What the misses say

- **The model is mostly too fast:** 26 of 34. With `link_efficiency: 1` a link carries its whole speed, and real NICs reach 90 to 96% of it. That explains most of the misses of 5 to 14% on large messages, but [headers are only a small part](#headers-and-the-all-to-alls-latency) of it. The default stays, since changing it by these runs would be a fit. A user's own test fits it.
- **Messages of 64 MiB are 15 to 29% too fast,** but for p4de's. All-to-alls are charged none of NCCL's latency, and a real collective does not fill its pipeline at once. Bekman's 96 calls of 436 MB at 800G are probably the same.
- **An all-reduce on exactly two servers is up to 57% too slow.** AWS's bus bandwidths exceed their NICs' speed, which no ring can. They have since been [given a tree](bugs/all-reduce-over-two-racks-is-too-slow.md), which leaves 32%. The table has the first predictions.
- **DeepEP 1 on two servers took over twice our time.** Version 2 reaches twice its bandwidth with the same NICs, so that was the software's limit.

None of these runs has a thin or hashed fabric, so they test a NIC's bytes and NCCL's latency, and not collisions. Only ns-3 checks those.

## Headers and the all-to-alls' latency

Both terms can be derived, so we tried them: `python -m experiments.headers_and_latency.compare`.

- **Headers.** NCCL uses the port's active MTU (`src/transport/net_ib/connect.cc`), which we take to be the greatest, 4,096 bytes. InfiniBand adds 26 to each packet: 8 and 12 of headers, as in Linux's `ib_pack.h`, and 6 of checksums. That leaves 99.4%.
  RoCE adds 82: Ethernet's 14, IPv4's 20, UDP's 8, the same 12, 8 of checksums, and 20 of preamble and gap. That leaves 98.0%.
- **Latency.** NCCL 2.32.7 gives each peer fewer channels until all fit in one round (`ncclTopoComputeP2pChannels` in `src/graph/paths.cc`). So an all-to-all should wait for one launch and one step between servers, which by the tuner's figures for Simple is 22.4 µs. The trial charges DeepEP the same.

| Headers | Latency | Within 10%, of 34 | Too fast | Median miss | All-to-alls of 64 MiB on 32 and 128 GPUs |
| --- | --- | --- | --- | --- | --- |
| None, as kept | None, as kept | 15 | 29 | 10.8% | -14.8, -28.9% |
| None | 22.4 µs | 15 | 29 | 10.5% | -13.0, -27.7% |
| InfiniBand's | None | 15 | 29 | 10.4% | -14.3, -28.5% |
| InfiniBand's | 22.4 µs | 16 | 29 | 10.0% | -12.5, -27.3% |
| RoCE's | None | 18 | 29 | 9.7% | -13.2, -27.6% |
| RoCE's | 22.4 µs | 18 | 29 | 9.2% | -11.3, -26.4% |

The first row has 29 too fast, where the first predictions had 26, since the A100s now have their tree.
We had guessed that these two terms were the main cause. They are not: together they take 0.8 to 1.6 points off the median miss, and no run stops being too fast. The small all-to-alls lack 180 and 550 µs, which is 8 and 25 times that latency.
The rest must lie in the hosts and the software, for which we found no derivation. Both terms are right as far as they go, but neither is in the product yet. Headers change a default, which stored campaigns must then state, and each term moves the expected values of many tests.

## Tried and left out

- MosaicML's FSDP tables (`mosaicml/llm-foundry`) state no NICs for the H100s. On the A100s, the weights' traffic is at most about an eighth of a step, and may hide behind it.
- Oracle's and Azure's health checks give rough thresholds, and IBM's benchmarks' README has no results.
- DeepEP's low-latency kernels serve decoding, which is not modelled.
