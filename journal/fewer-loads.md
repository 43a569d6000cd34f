# Fewer loads in a screen, and why no more

## The problem

Screens and bounds took 36,800 core-seconds of the whole job, where about 17,000 fit. [Tuning](cheaper-screens.md) had saved 23%, so we looked for a change of kind. **We found none.**
Times are ms a saved wiring, summed over the ten teams, on 400 logged wirings each against the front of their time. So 1 ms is 100 core-seconds, and the aim is about 128.

| Set-up | Samples | Packed | Scattered | Tables | Fluid loops | Guesses | Drained | Other failures | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 7 | 41 | 76 | 6 | 19 | 22 | 8 | 59 | 256 |

The median wiring takes 62% of the mean. No function has over 9% of the time, and Python has 15%. A load takes 0.3 to 0.6 ms even on a small network, and a bound has 9 to about 100 of them.

## What was kept

| Change | Scores | Gain by itself |
| --- | --- | --- |
| Two rings share one draw, and stages side by side have three prefixes | See below | About 1 ms on each of teams 03 and 05. Not timed apart elsewhere. |
| A wide all-to-all is cut to 32 servers, and not 128 | Team 10's scattered steps +0.07% at the median, and +2.0% at the 99th percentile | 4 ms on team 10, and 2 on team 09 |
| One group stands for a stage's all-to-all. It shows what the NICs allow, and [a ratio](drifting-stages.md#scattered-steps) gives the links. | Within 0.1% near the fastest, and up to +1% on average elsewhere | About 2.5 ms on team 10. Too small to see on the others. |
| Messages along rails are planned by their servers' shapes alone, and the memo of geometries is never emptied | The same bits on 400 wirings | Packed routing fell from 41 to 36 ms. It applies to 58 to 100% of a team's wirings. |
| A step's ends are kept only until their last use. They had filled 4 MB. | The same bits | 1.3 ms of team 09's tables, and part of its failures |

| Groups are cut to | 512 | 128 | **32** | 16 | 8 |
| --- | --- | --- | --- | --- | --- |
| Team 10's scattered routing, ms | 34 | 26 | 22 | 19 | 17 |
| Its scattered steps at the 90th and 99th percentile, % | | 0.03, 0.2 | 0.7, 2.0 | 1.2, 3.7 | 1.8, 9.4 |

With only two prefixes, the deviation of team 02's scattered error rose from 0.7 to 1.5%. With three it is 0.9%.

Those gains are from single runs on a shared machine, where repeats differ by 8%. For the total, old and new code ran at the same moment on the same 600 wirings of each team. Cells are ms a wiring.

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Set-up, packed and scattered steps: before | 5.1 | 5.8 | 8.5 | 7.7 | 10.2 | 9.3 | 5.6 | 19.4 | 31.0 | 47.7 | 150 |
| After | 4.5 | 4.4 | 6.3 | 6.6 | 7.6 | 8.2 | 5.5 | 15.2 | 26.4 | 37.5 | 122 |
| A whole screen, of those that had one: before | 19 | 17 | 27 | 53 | 160 | 34 | 62 | 108 | 117 | 160 | 756 |
| After | 18 | 17 | 25 | 59 | 159 | 35 | 65 | 108 | 116 | 162 | 765 |

So a bound's routing takes 19% less, and an exact screen the same, since the [second drained draw and the kindest paths of failures](drifting-stages.md) use up its gain. **That is about a tenth of the 256 ms, where half was needed.**
Replays against the logged fronts gave 214 to 229 ms, but those fronts are of the earlier model, so other wirings end as bounds. No whole search was run with and without these changes alone.

## What lost

| Idea | Finding |
| --- | --- |
| Route on the wiring's symmetry classes | Weighted by time, the median wiring of team 10 has 1,128 leaves, 256 after today's folding, and 214 orbits under every rotation. Finding those takes 2.4 ms. Only team 06 would halve. |
| Route on colour classes, of which that wiring has 13 | They are not orbits, so a hot link could hide in one, and a search breeds towards what its screen misses. Not built. |
| Judge by the kindest packed step, with no meetings and no loop | 77 to 88% of the time goes to wirings that a rival beats. By that bound it would be 31 to 71%. |
| Take the table's step where it is near the kindest | Within 0.2% of it, the fluid step is still up to 5% longer on team 06. |
| Stop before the scattered jobs, with the packed step as their floor | With a margin of 5% it would save 13 ms, of which 7 on team 10 and 3 on team 09. The floor raises a re-checked wiring's step by under 0.2% at the 99th percentile. Not built: see below. |
| Reorder a step's nodes without reusing their room | 13% of one kernel. The room was the cost. |

**Why loose bounds may harm a search.** Those bounds would be 4 to 6% too fast at the median. Within a niche, a child that crosses the margin gets its true step, and so looks worse than its loose parent. The niche would stop at the margin.
That would explain [the earlier trial](cheaper-screens.md#loose-bounds). The cure is to save an estimate beside the bound, for the search alone. Seeds differ by more than the harm that we fear, so a test needs many whole searches.

## What stands in the way

- **The front is dense.** With scattered steps only 3% too low, which is 0.3% of the step, the share of time on beaten wirings falls from 77-88% to 52-79%. A cut or a volume bound is far looser than that.
- **Every switch is failed.** Exact screens are 11% of the wirings, and their failures nearly a quarter of the time. That profile is flat too, but for the detours of forwarding wirings: 42% of team 07's failures, found for one type of leaf at a time.
- **Team 09's long pipeline** takes 4 to 5 ms in each placement's loop.

The next things to try are an estimate beside a loose bound, detours for 64 types at once, and measuring an all-to-all's geometry only to the leaves that folding keeps. We expect 13, 6 and 4 ms of them, which would not reach the aim.
