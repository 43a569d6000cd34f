# A campaign's start and end

## The problem

Ten campaigns of 100,000 ran on 320 cores. After their last screens, seven took 2 to 7 s more, teams 09 and 10 took 12 and 23 s, and team 03 took 143 s.
Re-checks and finalists cost 4,198 and 3,177 core-seconds on 09 and 10, against a limit of 2,000. Those two also needed 25 s, or 700 core-seconds, for their first 1%.

## Method

`experiments/ending/replay.py` runs those logs through the real breeder in virtual time, on as many cores as each campaign would have in a job on 1,000.
Scores that a log lacks are invented from those that it has, so a replay shows counts and rounds, and says nothing of regret. It takes a re-check to cost 1.7 times its counted work,
and a heavy finalist to take 6 s. On the cluster, the heavy teams' were 2.1 to 3.2 times and up to 14 s. It reproduced the run's counts within about 15%, and team 03's tail.
Equal replays differ by about 1 s and 5% of the work.

## Challengers one at a time

A challenger had to be able to beat the best re-checked wiring, or the best unscored screen if that looked better. Team 03's screen is 5% too fast, so an unscored screen always looked better, and the band held only that one.
An unscored wiring is now presumed to disappoint as much as the best scored one did. Replayed, the tail fell from 216-269 s to 3-4 s. A test world's 35 rounds fell to at most 3.

## The last rounds

Each cell has the seconds for the last 1%, and the core-seconds of re-checks and finalists, as means of three or four replays. Each row adds to the one above, unless it failed.

| | 01, 130 cores | 09, 450 cores | 10, 700 cores |
| --- | --- | --- | --- |
| Waves at 60, 80 and 93%, and each last round waits for all of the one before | 6.9, 927 | 8.1, 2,956 | 9.5, 2,950 |
| A wave at 98.5%, all stages planned together from 98%, and finalists stand in for late twins | 4.6, 1,010 | 5.9, 2,932 | 7.4, 2,958 |
| Waves at 75, 90 and 98.5% | 4.2, 901 | 7.4, 3,061 | 6.2, 2,567 |
| Waves at 85 and 98.5% | 4.1, 773 | 8.1, 2,865 | 6.3, 2,462 |
| **Chosen:** finalists wait for 97% of the fine scores, not 85% | 3.6, 761 | 9.1, 2,668 | 7.0, 2,386 |

Later waves move work into the last 1%, so that column flatters early ones. From submission to `done`, the second row took 25.5, 26.2 and 23.5 s, and the last 22.6, 27.5 and 22.6 s.
The last was chosen for its work, which the other campaigns get. The band now also leaves room for the finalists' work within its 600 s.

**Wrong guess:** that finalists could be scored before the search ends. A heavy search has not converged, and nearly always finds a late one. On 700 cores its last 40% lasts 4 s, which is less than one final score.
Starting at 55 or 62% left the tail as it was, and cost 3 to 22% more. What remains is the time of one fine and one final score, and the target of 5 s is missed on heavy campaigns.

Stand-ins may cost a pick a quarter of the tolerances on fine scores, which is about 0.15% of training. [Measured later](regret.md), no miss was theirs.

## On 1,000 cores

With that, the job took 69.6 s, and its last 13 s were mostly idle. The logs showed three things that the replay's short re-checks had hidden, since a real one took up to 17 s:

- Wirings found after 98.5% were covered only after the very last screen, 4 to 6 s later. The front is now covered again whenever the screens to come fall fourfold.
- Finalists waited for the cover of the slow end, which is 30 to 40% of a heavy campaign's fine work and cannot change them. It now goes last, and they wait for 94% of the rest.
- Final scores, the longest, were last in the queue. They are now first.

The replay shows no gain from these (8.7 and 7.0 s), and they were not timed apart on a cluster.

## The cover cannot be cheaper

| Team | 01 | 03 | 09 | 10 |
| --- | --- | --- | --- | --- |
| Greedy cover of the final front | 167 | 528 | 442 | 345 |
| Scarce members first, and then dropping redundant ones | 159 | 514 | 432 | 330 |
| Lower bound, by linear programming | 145 | 495 | 405 | 320 |

At 5 s each, what `complete` promises takes 2,000 core-seconds on team 09 by itself. So **the limit of 2,000 is missed**, unless fine scores get cheaper.

- **Rejected:** four times the tolerances beyond 10% of the fastest, where re-checks take over 1 s. It brought 09 and 10 to about 2,000 in replays. But their fine fronts then matched 56 to 60% of the recorded ones, where the full cover matches 96%. Near the fastest it was 98 to 99.5%.
- **Failed:** that loose cover in early waves only (`experiments/ending/loose_cover.patch`). It saved 5% of the re-checks, no more than later waves do.

## The start

**Wrong guess:** that textbook builds, which have no front to beat, make the slow start.

| Core-seconds | 03 | 07 | 09 | 10 |
| --- | --- | --- | --- | --- |
| Distinct builds | 208 | 117 | 710 | 173 |
| As now: no rivals, and handed back beyond 1 s | 13 | 6 | 101 | 33 |
| Those that were handed back, against the front | | | 4 | 10 |
| If all had the front as rivals, and 0.5 s | 4 | 2 | 26 | 13 |

Rivals would save under 1% of team 09's work, and leave 126 builds unscored that buyers compare with, for 31. So nothing was changed.
Each evaluator's first screen of a campaign takes 0.1 to 0.45 s more, or 2.3 s for the ten. The rest is early proposals, which no good front yet rules out.

A search of 100,000 now begins with 500 screens in flight, for 64, as its first proposals need no scores. That saves five round trips. It was not timed by itself.
