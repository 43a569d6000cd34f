# Simulating the test that was run

## What nccl-tests tells

Read in its source at `2aba2b0`:

| Fact | Where | For us |
| --- | --- | --- |
| `Group` is the colour of a rank's process under `NCCL_TESTS_SPLIT`, and all groups run at once | `util.cu`, and the README | Any split is read from those lines. None is inferred. |
| The time is by default the mean over all processes, of all groups | `common.cu`, `control_mpi.h` | The fit takes the groups' mean. |
| The bus bandwidth is one group's | The README | As before |
| `device` counts the GPUs that the process can see | `util.cu` | Where a launcher hides the others, the PCI addresses tell the GPUs apart. |
| No rank's line names its NVLink domain | `util.cu` | The measurement states `gpus_per_server`. |

## Designs

A training job whose step is the all-reduce was the old way. It cannot leave GPUs idle, and its replicas move in step, so its time is the slowest group's.
Now each group is a stage with one transfer, paced by the fine stage's own kernel. That gives only a step's end, so one group at a time is followed by a long wait, which is taken off again.

Refusing fits under 0.5 was proposed, and not taken. A test whose trays lay in two domains for every one assumed would pass it.

## What the mean changes

Under ECMP the groups have different luck, and the slowest is well behind the mean. So the old fit credited the links with too much.
By `check` on a fat tree of 32-port switches, on a shared machine:

| Test | Old fit | New fit | Old, s | New, s |
| --- | --- | --- | --- | --- |
| 16 hosts, `MOD 8`, sprayed, 45 GB/s | 0.900 | 0.900 | 3.1 | 2.7 |
| 16 hosts, unsplit, ECMP, 160 GB/s | 0.897 | 0.892 | 3.5 | 2.8 |
| 16 hosts, `MOD 8`, ECMP, 20 GB/s | 0.838 | 0.799 | 3.1 | 2.6 |
| 1,024 hosts, `MOD 8`, ECMP, 15 GB/s | 0.921 | 0.811 | 3.1 | 2.7 |

A real fabric has one hash, which no output tells. The fit takes the mean over 2 to 64 seeds, so a small test with collisions can be off by its luck.
