# Re-checking for the buyer's question

## The problem

The fine front covers cost, step time and resilience. A buyer asks with a GPU price and filters, and got the best of whatever the front's re-checks had happened to score.
Replaying finished campaigns against scores of all their likely wirings showed three wrong answers. *Regret* is how much more training costs on the pick than on the best wiring.

| Case | Regret | Cause |
| --- | --- | --- |
| A power limit, 40 on each of nine campaigns | Over 0.5% at 36 of 360, and 36% at worst | Power is no objective, so the best passing wiring lay far behind the front |
| Team 02, with no filter | 0.10% | The screen was up to 3% too slow for its five best buys, which ranked 171st to 330th |
| Teams 01 and 05 | 0.44% and 0.38% | The search had bred towards the one fixed shuffle. Team 01's pick was 0.83% too fast, with a saved error of 0.11%. |

## Options

| Option | Result |
| --- | --- |
| A front of four objectives | Not built. It slows every campaign, and serves no price or other filter. |
| Re-check in the screen's order until none comes within 0.3% of winning | 0.1 to 10 re-checks a question, but two of nine campaigns hit its cap of 25, and it stops before team 02's best |
| A fixed band of 2.5%, then 16 precise scores | No regret on teams 01, 02 and 05, for 39 to 221 core-seconds. The 2.5% was chosen on those data, where gaps were 1% to 2.7%. |
| Racing: promote whatever could win within 2.5 errors | 11 wirings for one pick and 57 for 40 questions, with no regret, on one campaign |
| **A band as wide as the largest gap seen, then finalists by the same rule** | Chosen. One rule serves both pairs of stages, and nothing is fitted to a campaign. |

## Details, and why

- **The gap is taken near the best.** Over a whole campaign, the largest gap belongs to congested wirings that nobody would buy, and would make the band far wider.
- **A floor on the step.** Many wirings share nearly the fastest step at a higher cost. They cannot gain the gap, and would fill the band.
- **A cap on the count, and not on work.** A plan must depend on saved results alone, or a server and a folder would disagree on whether a pick is settled. Results hold no count of work.
  Wirings that already have scores count towards the cap, which is what makes asking again come to an end.
- **The first round is around the best unscored wiring.** Under a power limit the best fine score may be 36% off, and a band around that would be the whole cap.
- **Final scores decide only if they were chosen for this question.** The best passing finalist of another question can be far worse than the best fine score.
  The test is lenient, the fine leader and half of the shortlist, so that one later result does not throw a settled pick back on fine scores.
- **The knee keeps the fine stage's scale.** Over 16 finalists alone, the spans of cost and time would be others, and so would the knee.
- **Challengers have the source `user`, and a flag.** A stopped campaign admits only users' results, and a new source would break scripts that know four. Without the flag, hundreds of wirings would be "yours".
- **A failed draw is saved as a failed result.** If it were only reported, the same wiring would be asked for again by every question.

## Results

`validation.regret`, with 2,000 screens and 40 questions a campaign. Each question starts from the log as the campaign left it, with its own question settled. Times are of a busy machine.

| Campaign | Worst regret | With no later scoring | With challengers alone | Core-seconds a question: median, most |
| --- | --- | --- | --- | --- |
| `256-hashed` | 0.08% | 0.32% | 0.32% | 9, 18 |
| `512-experts` | 0 | 0 | 0 | 3, 8 |
| Team 02 | 0 | Two over 0.5%, and at worst no pick at all | 0 | 9, 23 |
| `1152-racks` | 0.01% | 0.01% | 0.01% | 1, 3 |
| `1016-tenants` | 0.07% | Not run | Not run | 3, 6 |
| `384-pipelines` | 0.04% | Not run | Not run | 1, 5 |
| `288-forwarding` | 0.11% | Not run | Not run | 4, 9 |

So the challengers mend coverage, and the finalists mend luck. These searches are small, and their waves had re-checked a large share of them, so this is a weak test.
To stand in for a whole budget, the first four were run again with a cap of 6 challengers, which is the same share of the screens. No worst regret changed.

Team 05, with 8,000 screens, was stopped after 29 of its questions. Its worst regret was 0.17%, and a question took 23 to 188 core-seconds.

**Failed:** replacing a borderline challenger once it had broken the filter. Team 02 has many wirings just short of a resilience of 0.98, and one question took 13 rounds of
re-checks and 40 of two finalists, 276 scores in all. They now keep their places, and those nearest to passing have places of their own. The most rounds for a question on three campaigns is 5.

## What it costs

A breeder works out each screen's time lost to failures, 30 µs a result. A server's first question about 100,000 results took 7 s to read them on four busy cores, and each later plan 0.8 s. A campaign ends with two or more further rounds of re-checks.

Those rounds exposed a fault in sharing. A team with a share of one evaluator held one re-check at a time, and another team's long task took the evaluator between any two.
In the simulation a small campaign took 20.3 s beside a large one on two evaluators, against 9.8 s alone on one. Holding a second quick re-check made that 13 s.
Wrong guess: that the first guess at a final score's time put the team in debt. Mending that alone gained 1.5 s.
