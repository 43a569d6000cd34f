# Why a long score used four cores

## The problem

On 320 cores, one screen of 1,130 core-seconds held a campaign of 0.5.0 at 99,999 for five minutes. Its team could have had 80 cores, and about four
worked on it. Its genome was not kept. Our tests had spread long scores only over idle workers, or in one huge round.

## The cause

A busy core helped only if 2 s of *the present round* were left for each core already at it. So a round of 10 core-seconds began on four cores and ended
on one. And a screen has many such rounds: each dear load had its own, since every piece was sent all that its round was given.

`python -m benchmarks.dispatch straggler` runs one score beside three busy teams, in virtual time. Its share is 16 cores.

| Pieces of 0.5 s | Before | After |
| --- | --- | --- |
| 12 rounds of 20 | 55.1 s, on 2.2 cores | 8.2 s, on 14.6 |
| 12 rounds of 6 | 30.2 s, on 1.2 | 8.6 s, on 4.2 |
| One round of 240 | 12.8 s, on 9.4 | 6.4 s, on 18.6 |

These changes were measured only together:

- A score gets a busy core for each 0.75 s of all its rounds so far. Dropping the rule altogether would make each screen of a second or two open its wiring
  on a core for every piece, at 0.3 to 0.8 s each on the slowest wirings.
- There is an offer for each piece, not for every two, and the second comes after 0.1 s.
- A holder whose round is complete goes on at once, unless its team is a second in debt.

The benchmark does not show two more, and we have no time for either:

- The failures of all dear loads are one round, and a piece is sent only its own load (`PerPart`).
- Small parts are grouped up to 0.3 s, not 0.5 s. On three of `benchmarks/slow-wirings`, pieces of two parts had taken up to 1.4, 1.7 and 2.3 s on crowded cores.

## When workers vanish

`benchmarks.dispatch tail` silences 30% of the workers at 97% of a campaign. The last screen came 5.3 s later, which is the term of a lease, and `done` after 6.7 s.

| Option | Last screen; done | Verdict |
| --- | --- | --- |
| Score the last tasks twice | Not built | It computes a wiring twice with no fault. |
| A term of 3 s for everything | 3.3 s; 4.5 s | Built first. A worker that stalls for 2 s may then have its work repeated for no gain, and a test of the term rightly failed. |
| **A search's lease lapses after 3 s, but its claim only while the search has too few other tasks** | 3.3 s; 4.1 s | The claim is what prevents repeats, and a lease that lapses too soon costs only a key. A worker that stalls for over 2 s at such a time may still have work repeated, where it used to take over 4 s. |

## What is left

- A wiring [may still be computed twice](bugs/wiring-computed-twice-after-a-fault.md) after a fault.
- A round takes at least its longest piece and about 0.2 s. Upper switches are failed load by load, and each is a round.
- A score whose holder is lost starts again.
- Routing outcomes all pass through the holder: 1.2 GB on the worst of the slow wirings.
- One run of the fine stage cannot be divided, and the holder's turns are serial. From `python -m benchmarks.pieces`, once each on four cores:

| Score | Core-seconds | Rounds | Longest piece | Critical path |
| --- | --- | --- | --- | --- |
| `examples/16k.yaml`, rail-optimized, `final` | 5.7 | 2 | 0.8 s | 1.3 s |
| Team 10's BCube at 8,192 GPUs, `screen` | 210 | 8 | 0.55 s | 9.8 s, of which 7.4 s are turns |
| Team 10's four-tier Clos, `fine` | 17 | 1 | **8.1 s** | 9.3 s |
| The same, `final` | 95 | 3 | **9.9 s** | 14.1 s |
