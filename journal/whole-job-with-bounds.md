# The whole job, with bounds and allowances

The evaluator, the search and the service were rebuilt since [the last whole job](whole-job.md). On frozen samples the ten cost 16 and 73 ms an evaluation, against a budget
of 15 and 80. But the samples cover only the first 4 to 26% of each search, and one whole search of `examples/16k.yaml` cost 29 ms.

## 1. On one machine

The ten ran for 230 s on five nodes with TLS and 28 evaluators, at low priority on a busy machine, so that they got about 8 cores. Every audit was exact. Two things were wrong:

- Eight campaigns needed over 120 s for their first 1%.
- Shares were far from equal. Teams 01 and 02 got 523 and 598 core-seconds, and the others 58 to 119.

Either could be an effect of evaluators that have a third of a core each.

## 2. The question for 320 cores

One machine cannot give ten campaigns tens of real cores each, with the nodes on cores of their own. So it cannot say **where cores wait once there are hundreds**: at a campaign's start, for
breeders and servers, or in the tail. The same run gives the time of one campaign that has 320 cores to itself, whose target is 15 s, which sets the size: 40 workers and five nodes, of 8 cores each.
