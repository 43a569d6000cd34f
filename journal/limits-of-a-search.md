# Limits of a search, and its progress

A count of evaluations says little of the wait or the bill: on the same cores, one campaign's 100,000 take
a minute and another's an hour. So a campaign may also set `max_minutes` and `max_core_hours`.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What does a limit stop? | Proposing. The budget falls to what is spent, and the campaign ends as any other does. | Stopping everything, which `cancel` does. It leaves open bounds and no pick, so the campaign could not be `done`. |
| Who watches it? | The breeder's state machine, from the step's clock and the notes that it inherits | The shell, which the simulation covers less well |
| Which minutes? | The wall's, from `started_at`, less the time that it lay ended. They are what a team waits. | Time with a live breeder. That needs a write twice a second even when nothing happens. The price is that a `run` which is interrupted for an hour has used that hour. |
| What does `extend` do? | Raises both in proportion to the count. That needs no stored field. | Lifting them, so that resuming a failed campaign could cost without limit |

A takeover forgets the core-seconds since the last notes, which are half a second old.

Not built: stopping early by a forecast of the re-checks, so that the limit covers them too.

## Progress

The status already had `new_members`, but a member that is a hair better than the one it replaces is no news.
So the progress line calls *new* the share of the front that its first three quarters did not match within
the tolerances. What is being tried is the origin of each proposer's last thousand proposals.
