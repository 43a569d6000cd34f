# Routing a re-check's flows with less work for each

## The problem

Re-checks were 48% of the whole job, and no score could change by a bit. On four front wirings of each
team (`python -m benchmarks.fine --most 4`), weighted by how many re-checks each team had in the whole
job, the two event loops took 54% of that time and routing took 42%. This entry is about the routing.
Times are of a shared machine, and vary by a third from run to run.

| Thousands of core-seconds of the job | Before | After |
| --- | --- | --- |
| Sorting flows into classes, for a replay | 11.1 | 3.4 |
| Hashing each seed's flows, and listing their loads | 11.1 | 4.2 |
| Routing a job on a fabric, and its fixed loads | 6.8 | 2.6 |
| The table of contended resources, and choosing hot spots | 3.0 | 1.7 |

## What we expected, and what it was

We expected to gain by not doing work twice: between seeds, and between a healthy fabric and a failed
one. Counting showed little of that to share. A failure gets about 9 seeds where the healthy run gets
from 25 to 400, and a failed spine changes the choices of every leaf. No replay within a re-check ever
had the inputs of another (50 wirings). The cost was in the work for each flow.

**Reference counts.** A sprayed message took 110 ns to sort, with no hashing at all. Giving classes a
cheaper key changed nothing. The loop could call a kernel that makes arrays, for a route that was
not yet remembered, and so numba counted references to its tables at every message. The loop now
returns at such a message, and its caller finds the route and resumes it: 12 ns to spell a message out.

**One loop for each step.** A loop that hashes a flow, looks up its link and adds its load is all scalar
code. With a loop for each, the hash is vector code and nearly free, and a hop fell from 4.1 to 2.1 ns.
Classes are keyed in the same way, 2,000 flows at a time.

**Idle resources.** Each transfer filled, scanned and signed an array of 100,000 to 200,000 resources, and
each seed scanned it again. A transfer's loads on GPUs are now a few distinct rows and a row's number
for each server, and resources that are alike share one number in all that follows.

**Failing early.** Up to 45% of the sorting was for replays that proved too fine and were dropped, often at
the last transfer. Trying the first stage of every kind of traffic first cut that by more than half on four
of the seven campaigns that had any. The result does not depend on the order.

## What keeping the bits forbade

- Shares of a third are not exact, so the order of a link's sum matters. Flows still move in waves of 512,
  with new ones taking the places of those that arrive. That rules out counting flows by path.
- When the table of classes is nearly full, a flow's last spots are cut off before it is matched. It may then
  join a class with only its first spots, where it should have its own or the replay should be dropped. That
  takes a table within one flow of its limit, and moves only such flows. It is kept, and should go with the next
  version of the simulator.

## Built and dropped

| Option | Result |
| --- | --- |
| Vector gathers for the look-ups | No faster, and up to 40% slower than the scalar loop that we kept |
| Filling a wave eight flows at a time, whatever the bundle's size | Under 10% of hashing, on scattered jobs only |
| Vector compression, to drop the flows that have arrived | 20% faster where paths differ in length, and 10% slower on the commoner two tiers |
| Scanning only the range of links that can lead to a leaf, when listing onward links | About a quarter, within the noise, off a step that is 1% of the time |
| Higher thresholds for `malloc`'s trimming and mapping | Saved at most 0.03 s of system time a re-check |

## Checks

Old and new gave the same bits on 330 front wirings of the eleven campaigns, and on three textbook builds
at 131,072 GPUs. On 400 generated cases, with bounds checked, they also gave the same classes of flows for
six choices of hot spots, at each limit of a bisection for the least that fits: 40,800 calls, many of them with
a table just full. `validation.same_bits --wirings 300` gave the old digest, with bounds checked.
