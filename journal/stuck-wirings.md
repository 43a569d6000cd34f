# One stuck wiring

[pieces.md](pieces.md) replaced what this entry describes.

Three times a single wiring in a million held a campaign at 99,999 of 100,000 while the cluster idled
([whole-job.md](whole-job.md)): a slow ZCube, a genome that hung BLISS, and two long rings. Each cause was
mended, but the next will be another. A hang cost three tries in turn, which is 360 s for a screen, and
the goal is 300 s. We also found that a hang in a helper cost its limit twice or three times in each try, as
each parent did the part again.

Two things must hold. A sound wiring is never saved as `failed`, so the limit must stay far above any real part.
And a campaign is not done while a wiring that might be on its front is unscored. So a wiring that hangs and
might matter costs at least one limit, in any design.

## Options

| Option | Verdict |
| --- | --- |
| A shorter limit | The longest part that we measured took 6 s, but the rings were sound and took over 120. Shortening moves wirings from slow to failed. |
| End the campaign, and name the wiring | Quickest, but `done` would no longer mean that nothing is left out. |
| One try for a hang | A third of the time, but one corrupt process would then lose a wiring for good. |
| Further tries on other machines | The best guard against a bad machine. It needs leases that share a claim, and `run` has one machine. |
| Kill a suspect, then start three tries at once | Needs no signal from a running evaluator, but throws a slow task's work away and then does it three times over. |
| **Further tries beside the first** | The verdict comes after 13/12 of a limit. A slow step keeps its lead, and ends first. |
| **Put a stalled screen off** | Slow wirings already have a way to be named, and then excused or screened later. Often nobody need wait at all. |

The last two were built, and the others judged from their design. A suspicion has no verdict, so it can come early,
at a twelfth of the limit, and a slow machine that suspects too often loses only time. On 1,600 wirings of real campaigns
of the ten teams, the longest stretch without progress was 0.15 s in a key, 0.5 s in a screen and 2 s in a re-check,
against thresholds of 5, 10 and 75 s.

| `python -m benchmarks.hang`: the last tenth of a campaign, s | Before | After |
| --- | --- | --- |
| No hang | | 2.9 |
| In a genome's key | 240 (180 of processor time) | 66 |
| In the failures, of a wiring whose best case is not matched | 452 (360) | 141, 141, 141 |
| The same, of one whose best case is matched | The same | 13, and 49 on two crowded cores |

The old code ran on one shared core, and the new on four. With three tries on two crowded cores, one
unmatched hang took 325 s: tries side by side need cores of their own.

## How a stall is noticed

A Python handler does not run while a kernel does, and a message for each part would cost every task. So a second
timer of processor time is reset along with the first, and the interpreter's own C handler writes one byte to the agent
(`signal.set_wakeup_fd`). The same signal prints the stack. Two of the three hangs had needed a debugger or a stack dump from outside, and one genome was lost.
That timer counts no time in the system's kernel, so a hang there is only caught, and not suspected.

A helper simply dies of that signal, and its parent does the part. The parent does not inherit the verdict, because helpers run
some failures that turn out not to be needed, and a hang in one of those must not count.

## A bad machine

All three tries were always on one machine, so one with bad memory would have saved as `failed` whatever it
touched. Now each crash is followed by the proof, in a fresh process, before it counts. That costs 0.25 s. If the proof
takes twelve times that, a part of 10 s would reach the limit, so the agent blames nothing and exits.

## What a review found

- Three tries need three times the memory. The system kills the largest, which is the one in the lead, and it is not blamed
  if it had under half of its limit. It was replaced, so on a small machine the tries could take turns at being killed for ever.
  The simulation, made to kill the oldest of any three, showed a campaign of one wiring that did not end. Now a job that has lost a try
  to an outside kill starts no more beside the rest. The price is up to three limits for a hang that also meets a pre-emption.
- A best case is only of use if it is a bound. On 2,500 drawn wirings of five campaigns of 16 to 288 GPUs, no screen's resilience exceeded it.
  Its step time differed from the screen's for 97 of them, by the last bits in those that we looked at: the scattered
  placement is folded by the symmetries that the failures have found. A saved score cannot differ so, since all of those are
  found before the first check of effort. That held on 1,200 wirings scored with and without rivals.

## Wrong guesses, and what is left

- We expected nearly every stalled wiring to be excused, as the front matches 98-100% of late wirings in the longer runs. But with no failure simulated
  the bound on resilience is loose, and the front matches only 34-77% of those best cases, by team. The first three planted hangs were all unmatched.
  Of three planted on wirings with rings, two were matched.
- So an unmatched hang in the last two minutes of a five-minute job still breaks the goal.
- A hung re-check takes 975 s, where it took 2,700. None has been seen. Its limit could probably be 120 s too, but we could not bound one
  simulated step over all campaigns, and a failed re-check takes a wiring off the final front.
- A machine with too little memory passes the proof, and can still fail a large wiring.

## A test that mixed two clocks

A test of stalls failed once, on a crowded machine: a helper did 0.1 s of work without its timer of 25 ms firing. The work
was measured by the thread's clock, but the timer counts ticks in user mode. With four processes on a core we saw it count 76
to 112 ms of such work, so we did not reproduce a miss that large, and the cause is inferred. A late timer costs the service
only time. The test's parts now check that the timer is set, and work until it has run out. A second reading planted four bugs. Our
first version missed a timer that was set too long, which is why that check is there.
