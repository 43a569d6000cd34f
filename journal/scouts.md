# Scouts and likely challengers

## The problem

A question [re-checked the best 60 to 300 wirings within the gap](challengers.md), and learnt the gap from those. So a wiring that screened far too slowly was never seen, and thousands within the gap could be left out of a settled pick.

## Options

Counts are of the wirings that a question at 35,000 a GPU would still have to score, in logs of 0.6.0.

| A wiring must be scored if it could win | Team 02, 100,000 | Team 03, 50,000 |
| --- | --- | --- |
| By 0.5%, were it as fast as the fastest | 65,000 | 27,000 |
| By 0.1%, with a gap of at least 1% | 3,200 | 8,300 |
| By 0.5%, with the gap that was seen | 0 | 7,300 |
| The same, if no step beats the fastest fine one | 0 | 2,500 |
| By 0.5%, were it to shed the largest part of its delay that any has, with that floor | 0 | 2,400 |

A *likely* challenger meets either of the last two. Team 03's screen is 4% too fast, so thousands of its screens are faster than any fine step.

- **A part of the delay, beside the gap.** A screen errs in the time that the fabric adds. In the case that showed the bug, the winner gained 29%, and needed 14%. No re-checked wiring had gained over 7%, but one had shed 44% of its delay, and the winner needed less.
- **Two sorts of scouts.** Each family's best catches an error that a whole family shares. A sample by the key's hash catches one that cuts across families, and much of it serves later questions too.
- **Not the band's regression.** Its guesses move with every new score, and its arithmetic differs between machines, so a server and a folder could disagree on whether a pick is settled.
- **Not "packed slower than scattered".** That marks most of the worst cases here, but only one fault of one screen.
- **A limit for each request, and not for each question.** A limit in the plan would leave some questions unsettled for ever. About one wiring in 500 passes [some limits on resilience](bugs/resilience-limit-takes-thousands-of-scores.md).

## Results

Replays with 0.6.0's simulators, on searches in which every wiring has a fine score. Each has 20 random questions, and budgets just above wirings that are the best for their money. Regret is by fine scores.

| Search | Questions | Over 0.5%, and the worst: before | After |
| --- | --- | --- | --- |
| A pipeline on 192 GPUs, 500 evaluations, three seeds | 92 | 4, 24% | 0, 0.16% |
| The same, 5,000 | 48 | 3, 7.0% | 0, 0.19% |
| `384-pipelines`, 10,000 | 55 | 2, no pick at all | 1, 0.63% |

That one is a dearer twin with lucky hash seeds. At `final` its step is 0.01% shorter than that of the cheapest twin.

## What it costs

On a shared machine, without finalists:

| | Its own question | Later ones |
| --- | --- | --- |
| Team 02, 16 questions | 162 fine scores, 37 core-seconds | 23 to 1,046, 4 to 123 |
| Team 03, 9 questions | 2,143, 895 | 23 to 1,916, 10 to 590 |

None reached the limit of a request. Neither own pick changed, so there the cost buys only the assurance. A plan takes up to 0.9 s.
