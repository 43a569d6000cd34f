# Calibration on measurements

## The problem

A team's best evidence is what it has run, and no field took it. In one 9,216-GPU campaign the best wiring cost $30.00M with
the default overlap and $40.90M with none. Published GB300 runs need rates from 1,009 to 1,660 TFLOP/s.

## Where the fit runs

| Option | Why not |
| --- | --- |
| In the evaluators, from measurements stored in the campaign | Every worker would repeat it, and a cable list of 16,384 GPUs passes a campaign's 256 KiB. Not built. |
| A command that rewrites the file | It gives nothing to the pages, and the file drifts from its evidence. Not built. |
| **When the file is read** | Chosen. Stored campaigns hold plain fields, so scores depend on the campaign alone. |

`run` resumes only if the file gives the same campaign again. So the solver is regula falsi (Illinois) on fine scores, which have
the same bits everywhere, and values are rounded to four digits. A step is nearly linear in 1 / rate and in 1 / efficiency, so
those are the unknowns. Llama 3's short and long runs on a 16,384-GPU cable list are fitted and then checked in 13 s, both within 1%.

## Links' efficiency

Bus bandwidth over line rate is the obvious estimate. It would count latency and hash collisions twice, since the simulator adds
them again. So the test is simulated as a job that is one all-reduce. For 16 GB over 128 servers at 45 GB/s both ways agree:
0.90, and 0.706 s against 0.635 s at line rate. A log that is faster than any ring (trees, reduction in switches) gives 1, and a note.

The screen needed no change to a kernel: a byte counts as 1 / efficiency bytes, and the host and scale-up links are that much faster.

## What failed

- **One overlap for both gradients and experts.** Fitted to GPT-OSS at `ep: 8` and 64, it went to 0, raised the rate from 508 to
  643 TFLOP/s to pay for the exposed gradients, and left the second run 12.0% too fast. With `ep_overlap` alone 1.3% is left.
  So one field is fitted: `ep_overlap` if it moves the second run by 1%, else `dp_overlap`.
- **Building the measured fabric from the campaign's catalogue.** Our list of Llama 3's pods was refused for want of a 155-port
  switch, as any older cluster's could be. A list is now read against parts of every usual speed.

## Runs that were not fitted

`python -m validation.fine.training_runs` now uses the product's fit. From one other run of the same model, 14 of 19 are within 10%.
Only the two GPT-OSS runs test the network: -1.3% on B200s, and -23.6% on B300s. We do not know that cluster's NICs and assumed 800G;
its slowdown is like the B200s' at 400G. We kept the assumption that we had made first.
No rate is fitted to a predicted run, but this was no blind test: the software's settings were chosen with the results known. With the defaults the B200 run is at -44.0%.

| MegaScale's middle runs | Rate alone | Rate and overlap |
| --- | --- | --- |
| Batch of 6,144 | -1.7%, -4.9% | -0.1%, -3.6% (`dp_overlap` 0.46) |
| Batch of 768 | -2.4%, -5.9% | -1.0%, -3.3% (0, with 4.4% left on the fitted run) |

The overlap soaks up whatever else grows with scale, such as stragglers. So it is a fit, and no measurement of the software.
Effects as small as MegaScale's are [no longer fitted](bugs/noise-fits-an-overlap.md).

## Long sequences are not mended

They are 10% (Llama 3), 6 and 13% (NeMo, from another model's rate) and 30 to 58% (torchtitan) too fast. With an infinitely fast fabric
the predictions change by at most 4%, so the miss is in computation: attention runs below the matrices' rate, by a factor that differs
between these three. No default fits them all, and a rate fitted at the job's own length absorbs it.
A [later change](bugs/long-sequences-come-out-too-fast.md) gave attention its own rate.
