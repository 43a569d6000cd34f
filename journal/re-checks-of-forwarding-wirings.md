# Re-checks of the heavy teams' own wirings

Teams 09 and 10 spent 7,400 core-seconds on fine and final scores in [the whole job](whole-job-with-bounds.md), where 4,000 are allowed. That was 2.3 times their counted work.
We first blamed pieces, each of which opens its wiring again. But the same wirings cost as much undivided on one core: 5.3 s for a fine score, and 50 s for a final one of team 09.

| Share of a fine score, over 15 wirings that the job re-checked | Team 09 | Team 10 |
| --- | --- | --- |
| Hashing flows | 29% | 22% |
| Spraying the rest of what stand-ins carry | 4% | 11% |
| Pacing and replays | 25% | 8% |
| numpy's passes over every use of a resource | about 15% | about 6% |

Hashing takes 3 to 8 ns a hop, and [was tuned before](routing-flows.md). The last row is large where GPUs forward: hashed flows then cross their ports, so all 400,000 resources stay apart.

| Option | Result |
| --- | --- |
| One compiled pass each for listing servers' loads, for peaks and for hot spots' columns, and a partition in place of a sort (chosen) | Team 09, side by side three times on a busy machine: fine 30.5, 26.0, 24.1 s to 27.0, 26.1, 21.3; final 50.3, 53.7, 43.1 to 47.4, 48.9, 40.6. The bits are the same. The four were not timed apart. |
| Merge alike GPUs although they forward | Wrong, since seeds load them differently. Not built. |
| Take a wide scattered all-to-all from the screen | Such runs have 3 to 5% of the weight and a quarter to two fifths of the time. But the search breeds towards the screen's one shuffle, which is what the stage must catch. Not built. |
| Divide a run by batches of transfers | The longest run is about 2 s, and 6.6 s on the worst wiring. Each piece would send back millions of loads, and the replay needs the routes too. Not built. |

So the profile is flat, and what is left to gain is in the number of re-checks.
