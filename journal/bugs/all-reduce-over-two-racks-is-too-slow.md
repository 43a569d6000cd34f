# An all-reduce over two GB200 racks is 11% too slow

Open. CoreWeave measured 810 GB/s. The model gave 742, and gives 720 now that it has [NCCL's latency](../collective-latency.md) for each of 144 ranks.

Cause: no ring can pass 742 GB/s on those scale-up links, so the measured run probably reduced in the NVLink switches (NVLS). That is not modelled.
Letting the latency run beside the bytes within a rack would bring back 742. It was not done, since only this measurement speaks for it.

[AWS's runs on two servers](../published-network-runs.md) missed likewise: by 32% on H100s, and 57% on A100s with 50G a GPU. The A100s have no NVLS. Between two servers a tree sends the buffer once each way, where a ring sends it nearly twice, and our tuner picked the ring.
That part is mended. NCCL 2.32.7 rates a tree on two servers at its scale-up speed, or at twice its NICs' (`src/tuning/tree.cc` and `nvls.cc`), and so now does our tuner.
These six runs led to the change, so they no longer test it. No constant was fitted, and no benchmark team's score moved.

| Error in time, at 64 MiB, 1 GiB and the largest size | A100s at 50G | H100s at 400G |
| --- | --- | --- |
| A ring | +1, +54, +57% | -20, +21, +32% |
| A tree, whose shortfall is timed at 400G as on more servers | -42, -17, -15% | -13, +25, +37% |
| **A tree that falls short of the NICs' own speed** | -18, -11, -9% | -28, +20, +32% |

The H100s are held by their scale-up links, which NVLS would spare. By hand, the tuner's own figures for it give 6% too fast at 16 GiB, but a third too much bandwidth on the GB200 racks. So it is still left out.
Read again, `nvls.cc` also caps each channel of its tree on two servers, at 57.7 GB/s on Hopper and 96 on Blackwell. With eight channels that is 462 and 768 GB/s of bus bandwidth, where 487 and 810 were measured: both 5% too slow.
But we could not show that a rack of 72 has eight channels, and at 64 MiB the H100s would go from 28 to about 39% too fast. It also needs a new field of the cluster, since a preset's name may change no score. That field is the next step.
NCCL's search (`src/graph/search.cc`) allows NVLS one channel for each GPU, up to 32. So eight holds for an H100 server, but a rack of 72 may have four times as many, and the match on the racks may be chance.
We also gave the scale-up links the bytes that NVLS would put on them, (n + 1) / n of the buffer for n members of a server, with no cap on channels. The H100s went from -28, +20 and +32% to -41, -27 and -21%, and the two racks from 729 to 1,405 GB/s, where 810 were measured.
So the bytes alone are worse than no model, and the cap is what decides. With that unknown for a rack, a new field would only move the error, and none was added.
Scatters and gathers, which the default software uses, have no trees.

Tests: `test_an_all_reduce_reaches_the_measured_bus_bandwidth` in `tests/simulate/workload/test_stock_nccl.py`, and the last in `test_published_runs.py` beside it.
