# How much of a front is missing

## The problem

The verdict was a word, from a threshold on what the first half of a search missed. Seven of ten runs of the main job were told to search longer, and a buyer could not tell 1% from 20%.

## The truth

A *case* is a whole run of 10,000 to 50,000 evaluations, or a prefix of one with the race replayed on it. Each campaign has two or three seeds, and a case's reference is the other seeds' fronts, under fresh draws.
Up to eight misses near the fastest and eight others were tried again, with their five nearest rivals, by the mean of three more fresh fine scores. Final scores would have cost thirty times as much.
So the truth is a floor where the other seeds are weak, and a little high where noise is left. Prefixes of one run are not independent.

## Two causes

The wrong guess was that a front misses what the search has not found. On `384-pipelines` at 40,000 the screen's front matched 99.9% of the other seeds', and the returned front lacked 5.1%.
Of its 26 raw misses, 15 **had been re-checked in that very run.** A luckier twin had pushed each off the front. Their fine scores have errors of 0.5 to 1.7%, against a tolerance of 0.5%.

| Statistic, in percent | `384-pipelines` | `4k-experts` | `320-dual-ports` | `512-experts` | `768-three-jobs`, 10,000 |
| --- | --- | --- | --- | --- | --- |
| **The truth,** at 40,000 | 5.1 | 1.2 | 1.3 | 0.3 | 12.0 |
| What the first half misses, by screens | 6.6 | 1.0 | 0.8 | 4.2 | 12.5 |
| The same by saved fine scores, as before | 3.4 | 3.9 | 3.4 | 1.4 | 16.9 |
| *Late finds:* the same by the race's estimates | 2.1 | 2.5 | 1.2 | 1.3 | 16.6 |
| What the front's estimates miss of all estimates | 1.0 | 0.7 | 1.0 | 0.1 | 0 |
| *Luck:* the same, over eight worlds drawn from the estimates' errors | 5.0 | 1.3 | 1.1 | 0 | 0.1 |

The truth is about the luck plus 0.4 of the late finds. `search/shortfall.py` measures both, and [the manual](../docs/search.md#trust-the-front-or-search-longer) has the weights, which were chosen by eye.
So with no luck, the first half may now miss 2.5% of the front, where it could miss 1%, and `test_late_finds_keep_their_family_open` has moved with that.
The screen's own front no longer has a say at the end: its late finds are often twins that no re-check confirms.

A longer search does not remove luck. So where luck alone breaks the aim, the verdict is `moving`, says so, and `until: settled` does not carry on. A fourth word would have broken clients.

## How it did

| Cases | Count | Truth in the range | Good ones `settled` | By the old rule | Bad ones `settled` |
| --- | --- | --- | --- | --- | --- |
| Six campaigns on which the weights were chosen | 32 | 32 | 3 of 4 | 0 of 4 | 0 of 28 |
| `2048-two-cards`, `3k-two-tenants`, `1016-tenants` | 15 | **10**, and 13 once the lower end was cut | 4 of 5 | 3 of 5 | 0 of 10 |
| `1152-racks`, `288-forwarding`, `256-hashed`: live, after that cut | 8 | 8 | 2 of 3 | | 0 of 5 |

The first two rows judge only the statistics, and not the list or put-off wirings. In all, **9 of 12 good cases settle, where the aim is eight of ten.** One had not finished its list at 12,000. Two had many late finds, and next to nothing left after them.
One truth lay above its range: 13.8% against 8.6%, after 15,000. Two bad cases of `4k-experts` overpay by 3.7% with nothing in their history to show it, and only their late finds and luck held them back.

On the ten teams' whole logs, the statistics pass seven, where the old ones passed four. Put-off wirings still held back two of the seven.
Five teams of a second whole job ran with this rule, and **only one settled.** Team 10 was rightly `moving`, though its range ended at 3.2% and its screen's front lacked 5%: it had [missed a whole family](joined-rails.md).
Team 03 was `moving` by its finds near the fastest, team 01 by luck, and team 07 had not finished its list, which now takes every turn once it is overdue.

**The pick** is judged apart. Of the first 47 cases, a pick without filters was over 0.5% dearer than the reference's in two. Both had said that searching on could change it, as had six others.

## At 16,384 GPUs

Those weights came from small campaigns, so we tried them on 120 prefixes, of 10,000 to 100,000, of fifteen whole logs of the main job. These cases are by screens, and have no luck.
A reference pools the team's whole logs and a few continued searches. Teams with one log count only up to 50,000. The statistics alone are judged, and not the list or put-off wirings.

| | Truth above the range | Below it | Good ones `settled`, of 45 | Bad ones `settled`, of 75 |
| --- | --- | --- | --- | --- |
| The weights above | 34 | 9 | 38 | 10 |
| **Late finds count twice in the upper end, not at all in the lower, and may be 1.25% at most** | 12 | 0 | 32 | 6 |

**So letting the first half miss 2.5% was not justified.** Large campaigns have long tails: what is left is often as much as the last half found, and sometimes twice that. The new weights were chosen on these same cases.
Of the ten whole budgets that have a second seed, seven of the eight good ones pass, neither bad one does, and all ten truths lie in the range.

The six wrong verdicts are of 30,000 to 60,000 evaluations. Three are one search of team 01, which stood still from 30,000 to 60,000 and lacked 3 to 4%. Then it found its most resilient family.
Nothing in its history showed that: late finds at half the tolerances, and those of the last quarter, were as low as in good runs.

## By fresh scores

[Twenty later runs of the main job](fresh-scores.md#the-main-job) were the first test of those weights, and the first whose truth rests on final scores. The range held it in 19, and the other lay at its end.

| Rule | Good ones that pass, of 10 | Bad ones that pass, of 10 |
| --- | --- | --- |
| As above | 8 | 4, which lacked 1.0 to 2.0% |
| **The range must end at 1.5% or less** | 5 | 0 |

These are the statistics of the whole front alone. Put-off wirings, late finds near the fastest and [a list that seemed undone](one-learner.md#a-hole-that-this-found) held back some more. Team 07 counts as good.
The second rule is kept, since a wrong `settled` is the worse error. It was chosen on these runs, and **misses the aim that eight good runs of ten settle.** No threshold meets both aims: teams 03 and 05 have much the same statistics, and lack 1.9% and 0.3%.
What tells them apart is how wrong the screen is near the front, which the verdict does not yet read.

## On runs that it was not chosen on

| Runs of the main job | Good ones `settled` | Bad ones `settled` | Truth in the range |
| --- | --- | --- | --- |
| Seed 405 | 2 of 6 | 0 of 4 | 10 of 10 |
| Seed 406, with [the sweep](sweeping-the-front.md#the-main-job) | 5 of 8 | 0 of 2 | 9 of 10. Team 04 lacked 0.6%, against 0.5%. |
| [Five seeds of the release](sweeping-the-front.md#five-seeds-of-the-release) | 26 of 36 | 0 of 14 | 48 of 50. One run each of teams 09 and 10 lacked more. |

So it is safe, and still **misses the aim that eight good runs of ten settle.** With seed 406, teams 01 and 03 made 1.9 and 3.1% of their fronts in the second half, and then lacked only 0.2%.
The last quarter would have told all ten of seed 406 apart: it found at most 0.05% of the good fronts, and 0.27 and 0.58% of the bad ones. That rule is not adopted, since it rests on ten runs and failed before the sweep, as below.

## A wider limit, and why it was not taken

Seed 503 ran `82a3353f`, and was judged against the best wirings known. Four of its six good fronts settled, and none of the four bad ones, whose ranges ended at 3.9% or more.
Team 06 lacked 0.7% and had a range to 1.9%. Team 04 lacked 0.1% and had one to 14%: its search had found much in its second half, and then nearly all.

| The range may end at | Good fronts that pass, of 50 | Bad ones, of 20 |
| --- | --- | --- |
| 1.5%, as it is | 35 | 0 |
| 2.5% | At most 43 | 0 |

Those are all the judged runs of the main job since the sweep, and the second row ignores the tests near the fastest. **It would meet the aim, and we did not take it.** It was chosen on 60 of these 70 runs, and the other ten moved one verdict.
They are all of the ten teams. Before the sweep it would have passed two bad fronts of team 03, and on other campaigns fronts lack 1.0 to 1.4% with ranges that we do not know. A wrong `settled` is the worse error.

Two other ideas gained nothing on ten whole logs:

- **Counting every early screen at its estimate,** and not only the early front and the re-checked. Late finds fell by at most 0.1 points.
- **Luck as measured by wirings whose screens tie.** It is under 0.5% of a front either way, so late finds decide.

What the fronts of seed 503 missed by fresh fine scores shows why no statistic of one log tells 98.5% from 99.5%:

| Team | 01 | 03 | 06 | 09 | 10 |
| --- | --- | --- | --- | --- | --- |
| Members of the reference | 1,009 | 1,903 | 1,400 | 2,845 | 1,926 |
| Missed, and no screen of the run matches its screen | 2 | 1 | 1 | 86 | 69 |
| Missed, though it is on the run's own screen front | 1 | 4 | 0 | 3 | 4 |
| Matched under one set of draws, and not the other | 26 | 33 | 13 | 28 | 27 |
| Matched by screens, and by no fine score | 3 | 19 | 5 | 33 | 12 |

On teams 01 and 03 most is luck, of the front's members or of the judge. A member's step there has 0.3 to 0.4% of it, against a tolerance of 0.5%. More re-checks cannot mend that, and less noise in each could.

## What failed

- **A range near the fastest.** The same weights held the truth in 14 of 32 cases. That part of a front has 40 to 200 members, so its truth is mostly 0 or a jump. It still counts in the verdict.
- **A lower end of a tenth of the late finds.** Late finds prove that something was left then, and not that anything is left now: 17% of them came with a truth of 0.5%.
- **The last quarter in place of the last half.** It was 0.7% where 3.7% was missing.

## Left to try

- Removing the luck: a second fine score for a noisy member that pushes others off the front.
- Final scores as the truth, and whole runs of 16,384 GPUs with three seeds. `validation.fronts` prints each range beside its judgement.
