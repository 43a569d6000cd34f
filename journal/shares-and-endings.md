# Unequal shares, and the fifth of the cores that evaluators do not get

## The problem

Equal shares give the two heavy teams a tenth of the cores each until the others have ended. So their endings come last, and overlap with nothing. Before that, evaluators get only 80% of the workers' cores.

## Shares stay equal

A fluid model has the work of the [fourth run](where-the-time-goes.md) on 800 cores, which is 73.7 s. Each team's work is followed by an ending that needs no cores. We assumed 8 s for the two heavy teams, 6 s for two others, and 3 s for the rest.

| Shares | The slowest team, s | The mean | The lightest team |
| --- | --- | --- | --- |
| **Equal** | 81.8 | 50.4 | 26.1 |
| By the work that is left, up to twice another's | 81.8 | 58.0 | 31.4 |
| By the work that is left | 81.7 | 78.3 | 76.7 |
| Teams with long endings go first | 76.9 | 63.9 | 68.2 |

**We guessed wrong** that a mild tilt would help. It gains nothing unless a heavy team's work ends before a light one's. That takes strict priority, which gains 6% and lets one team stall another. So the endings themselves must be short.

## The other fifth

| Of 1,000 cores, from 12 to 60 s | | What could be won |
| --- | --- | --- |
| Taken by the hosts | 71 | Nothing |
| Proposing | 60 | It goes by the proposal and hardly by the copies. One search with 48 took 405 core-seconds, and the whole job's heavy ones 390 and 494. |
| Agents | 34 | About a third, by their profile |
| Tunnels and the kernel | 16 | Only by fewer frames |
| Idle | 28 | Mostly claims that waited for one starved node |

An agent with ten campaigns and eight sleeping evaluators wakes about 300 times a second, and its profile is flat. Trying an exchange is a quarter of it, filling the pool a fifth, and dealing steps a fifth.
It [rests](evaluators-time.md) only while most evaluators have three steps in hand, which screens of 35 ms seldom give. Resting more would idle evaluators that end a re-check for about as long as it saves.
Caching would save perhaps 0.5% of the job. We built neither.
