# The last places of a budget

## The problem

On 1,000 cores the last 0.5% of a budget took 2 to 9 s, and the last re-checks waited for it. A search leased no more screens than it had places.
One proposal in five ends unsaved, so 3,000 in flight need five round trips to be replaced, and each round lasts as long as its slowest screen. [Hurrying them at the agents](last-screens.md) had not been enough.

**The roofline** is the time of one quick screen and one commit, about 0.1 s.

## Options

| Option | Verdict |
| --- | --- |
| Lease more, and save whatever comes | The budget would not be exact. |
| Give each partition a quota | Keys fall into partitions by their hashes, so quotas would have to move between owners, durably. Not built. |
| Key and claim spare screens, and score them only when they have a place | It wastes no screen, but cures only duplicates, which are 3.5% of proposals. Not built. |
| **Score spare screens, and submit each only when the breeder gives it a place** | Chosen. A place passes on only after its holder has reported that it dropped the task, so a lost message costs time and never exactness. |

`experiments/last_places/tails.py` runs a budget of 20,000 on 128 evaluators in virtual time, with 20 ms each way. One wiring in 250 takes 3 s.

| | The last 0.5%, s | Screens dropped |
| --- | --- | --- |
| As it was | 2.98 | 0 |
| Standbys only take the places of unsaved screens | 3.04 | 131 |
| They also replace the last stragglers | **0.10** | 79 |

**We guessed wrong** that the round trips for duplicates were the cause. With stragglers about, curing those alone gains nothing.

Stragglers are revoked only once enough standbys are ready to replace them all. Revoking one for each that is ready would have freed room for another standby each time, and so wasted thousands.
The price is about 400 screens of 100,000, and a bias against dear wirings among the last few hundred. A standby that crashes an evaluator is still tried until it is scored or named.

## The last put-off wirings

Teams 04 and 05 ended unsettled only for 14 and 11 put-off wirings. Each copy reviews its own every 500 proposals or so, needs credit, and returns to none whose work would outlast the budget, so the last tenth's were never tried.
The breeder, which counts them anyway, now looks at every 2% of the budget from 60% on, and at once for a promising one in the last 4%. If at most 64 are promising, it returns to those that take at most a second more than the budget will. They keep their places.
Team 10 had 1,100, and is unchanged.
