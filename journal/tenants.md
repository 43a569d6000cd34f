# Unlike tenants, above both simulators

## The problem

Every workload had the fabric to itself. Scattered on a 4:1 fabric of 1,024 GPUs, one tenant took 9.85 s a step and eight `copies` of it 16 s. Nothing could say what a light job loses beside a heavy one.

## Options

| Option | Verdict |
| --- | --- |
| Score each member beside copies of itself | Cheap, but it misses the light job beside the heavy one. |
| One job whose stages are the union of its members' | The first design. Every table of the screen assumes one pipeline, one all-reduce and one end time, so nearly all of them would change. |
| Neighbours' traffic inside each load, at a fixed size | Bounds and failures would need no change. But how long a neighbour sends depends on the wiring, and most on the thin ones where it matters. |
| Each member as a job of its own, which knows its neighbours (chosen) | Draws, seeds, errors, failures and bounds all work as they did. The fine stage routes the whole mix once for each member. |

A mix never reaches a simulator. `with_tenants` replaces it by jobs that have a first server and a share of its weight. Equal neighbours in the list were one job with `copies` at first, which cost nothing more but [gave them all one step](bugs/equal-tenants-take-the-slowest-s-step.md).

## The fine stage

A tenant's plan holds its neighbours' plans too. Unrolling those cannot be right, since nothing bounds how much slower the tenant is than they are. So a neighbour's last task frees its first again, and the loop stops when the tenant's own last task ends. That took a few lines in each event loop.

A quick tenant that was timed over one step would always meet its neighbours' gather of weights, and never their gradients. So it runs [until the slowest has made a step on that wiring](bugs/tenant-ends-before-its-neighbour-sends.md).

All begin together, as `copies` do. Real tenants begin at any time, so this is the harsh case for jobs of nearly equal steps. It keeps the model continuous. For two halves of that cluster, scattered, by final scores:

| The two halves | Step, s |
| --- | --- |
| One job with `copies` | 14.43 |
| Equal tenants | 14.67, under other draws |
| GPUs that differ by a millionth | 14.74 |
| GPUs that differ by 10% | 13.70 and 14.00, where the second is 0.48 s slower alone |

One step of the slowest neighbour is a sample of a longer run. On 300 random mixes of two or three plain jobs that share one link, these rules were held against 120 such steps:

| The tenant runs | Mean error | Root mean square | Work |
| --- | --- | --- | --- |
| To the end of a step that is nearest the slowest neighbour's first | +0.6% | 4.3% | 1.0 |
| To the first such end after it (chosen) | -0.2% | 4.1% | 1.1 |
| For two of that neighbour's steps | 0.0% | 3.1% | 1.9 |
| For four | 0.0% | 2.5% | 3.4 |
| For sixteen of its own, or eight of that neighbour's | 0.0% | 1.9% | 4.9 |

Halving that error would take five times the work, and it has no bias. The worst case is about 22% under every rule.

## The screen

It knows nothing of phases, so a load's pace is A + (J - A) u, as between pipeline stages. J is a sum of loads that are routed anyway. Neighbours only add to a step, so a bound that leaves them out is sound.

`python -m validation.screen.tenants` holds each tenant's scattered slowdown against the final stage's, in random mixes of four on fabrics of 2:1 and 4:1. Leaving the neighbours out errs by 31%. Each cell is the mean error, and its root mean square:

| Rule | Spray, seeds 0 to 23 | ECMP | Spray, 24 to 35 | ECMP |
| --- | --- | --- | --- | --- |
| As built | -0.3%, 6.0% | -3.1%, 8.4% | +0.6%, 6.4% | -7.2%, 11.9% |
| One round of duties, not three | -1.0%, 6.2% | -6.7%, 11.9% | -0.8%, 6.3% | -9.8%, 17.1% |
| Duties taken at half a NIC, not a quarter | -0.6%, 5.9% | -5.0%, 10.3% | +0.3%, 6.5% | -8.4%, 14.0% |
| At an eighth | -0.1%, 6.3% | -1.3%, 7.5% | +0.8%, 6.7% | -6.1%, 10.6% |
| A neighbour's flows are on or off, in the variance | -0.3%, 6.0% | +4.4%, 10.3% | +0.6%, 6.4% | -3.5%, 8.1% |

The last was expected to mend ECMP's bias, and only moved it. No constant was changed after these runs. The worst single tenants were 30% too fast and 23% too slow. These are scattered steps on thin fabrics, which weigh a tenth by default.
Nearly equal jobs keep step in the fine stage, and there the screen is too fast: by 7.6% in the test's case.

## The cost

Three unlike jobs on a 4:1 fabric, alone and then with their mix as a fourth workload. These are processor seconds on busy cores:

| GPUs and routing | Screen | Fine | Final |
| --- | --- | --- | --- |
| 256, spray | 0.003 to 0.009 | 0.9 to 3.0 | 0.9 to 2.9 |
| 16,384, spray | 0.025 to 0.038 | 0.37 to 0.62 | 4.6 to 8.9 |
| 16,384, ECMP | 0.024 to 0.040 | 0.56 to 1.1 | 8.8 to 19.4 |

Small tenants are the dear ones, since a job on few servers gets up to 32 draws.

## A buyer's three cases

`python -m benchmarks.buyer` ran once at each size, on 32 idle cores, with three bids and 600 evaluations a campaign. No search of that size settles, so the picks show the features at work and little more.

| Case | 256 GPUs | 16,384 GPUs |
| --- | --- | --- |
| Next year's model, by `whatif` | 10 s. The pick's regret is 68%. | 44 s. It is 8.0%, and 104.5M wins where 83.1M was picked. |
| `ep: 64`, and then also `pp: 16, ep: 8` | 5.1 and 7.5 s. The step falls from 11.8 to 10.1 s. | 17 s each. It falls from 12.2 to 10.3 s, and the pick from 110.3M to 98.2M. |
| Two kinds of job, and then their mix | 7.2 and 14 s. No tenant is slowed. | 11 and 26 s. The pick rises from 87.3M to 91.7M, where the experts still lose 2.6%. |

## Left open

- [Seven more rules](bugs/screen-misjudges-tenants.md) for the screen gained nothing.
- Each tenant's runs route the whole mix again. Sharing a draw between them would divide the routing by their number.
- A neighbour with over 80,000 tasks runs with fewer micro-batches, so its gradients come [more often, and thinner](bugs/long-neighbours-send-too-often.md).
