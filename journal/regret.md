# Regret, after stand-ins and later waves

## The problem

[Settling changed](ending-a-campaign.md): challengers are re-checked together, finalists stand in for late twins, and waves come later. So did the search and the screen.
The [last measurement](challengers.md#results) had 2,000 screens a campaign, too few for a campaign to settle its pick while it still searches, and it never judged that pick.

## Method

`python -m validation.regret` at `545fd69f`, with 10,000 evaluations, and 40 questions besides the campaign's own. Each file got `gpu_price: 30000`, so that its own pick has a training cost.
Each was run once, on seven busy cores. Teams 05, 06 and 08, which the command runs by default, were left out for their cost.
Team 04 was stopped after its own pick and six questions, which are not counted below. Their worst regret was 0.02%, and they took up to 254 core-seconds.

## Results

| Campaign | Own pick | Worst regret | Over 0.5%, of 41 | Worst with no settling | Core-seconds a question: median, most |
| --- | --- | --- | --- | --- | --- |
| `256-hashed` | 0 | 0.17% | 0 | Not run | 7, 35 |
| `288-forwarding` | 0 | 0.02% | 0 | 0.23% | 4, 19 |
| `320-dual-ports` | 0 | 0 | 0 | 0.23% | 1, 10 |
| `768-three-jobs` | 0 | 0.11% | 0 | 0.24% | 8, 14 |
| `1016-tenants` | 0 | 0.07% | 0 | Not run | 4, 9 |
| `1536-two-cards` | 0 | 0.03% | 0 | Not run | 4, 12 |
| Team 02 | 0 | 0.01% | 0 | 11.8% | 11, 31 |
| Team 01 | 0.15% | **1.24%** | **9** | Not run | 51, 461 |

With no settling, the pick is the best fine score in the campaign's log.

## Team 01's misses

The nine are three cases, since seven questions have the same figure at one price. In each, the reference's winner had been a finalist, so neither the band nor a stand-in lost it.
The reference is the least of 20 scores that are as noisy as final ones, so it overstates regret. We scored the four to eight leaders eight more times each, with `score_afresh` and seeds 1 to 8.

| Question | By the command | By the means of eight | Spread of one final score |
| --- | --- | --- | --- |
| `--gpu-price 5000`, and six with filters | 0.55% | 0.02% | 0.09 to 0.29% |
| `--gpu-price 5000 --max-watts 755267` | 0.52% | 0.04% | 0.17 to 0.32% |
| `--gpu-price 15000 --max-cost 50128954` | 1.24% | **0.87%** | 0.17 to 0.36% |

Two were the reference's luck, and [the third is real](bugs/noisy-finalists-decide-the-pick.md). **The aim was missed**, until [the draws were reallocated](noisy-finalists.md). Picking among those eight wirings by any one of the eight seeds would have cost at most 0.21%.
The command's rule was left as strict as it was, so it exits with 1 on this campaign.

**Wrong guess:** after the first row, that all nine were the reference's noise.

## After 100,000 evaluations

We also read the logs of the job on 1,000 cores. Our copies hold every screen and re-check, but only about 2,200 bounds each, so a miss among the other bounds would not show.

- Those campaigns have no GPU price, so their own pick is a knee. On teams 01, 02 and 04 to 08, no wiring in the doubled band was better on all three objectives. That is a weaker test than regret at a price.
- On team 02, the worst of 40 later questions was 0.03%. When we settled them without the log's bounds, by mistake, one had 1.07%. So screening the bounds that could win earns its place.

## A resilience limit near the best is slow

Seven of team 01's questions asked for a resilience of 0.865 to 0.869, about the most that it reaches. Its screen overrates resilience by 0.006, so over a thousand wirings pass on the screen and fail when re-checked.
Each that fails is replaced, 300 a round. Those questions took 1,181 to 2,995 screens and fine scores, and 218 to 461 core-seconds. One took 12 rounds. The earlier band did the same there.
[It is still open](bugs/resilience-limit-takes-thousands-of-scores.md).
