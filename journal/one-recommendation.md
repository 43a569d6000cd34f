# One recommendation, made once

In 0.4.0 the pick, its neighbours, firmness, `export recommended` and the pages each chose in their own way, and only among the
front's members. The front's objectives are cost, step time and resilience. A buyer's are not quite those: time lost to failures
lengthens the step, and a resilience of -0.1 stops a job as surely as one of -1.

## What was done

- `Ranking` has one order of all the wirings at hand, and everything takes the first that passes the filters. It compares three
  *counts*: cost, useful step, and resilience only if a job survives any switch. No wiring precedes one that is better on all three.
- Once a campaign has ended, every fine result is at hand. A page gets only those that can be the pick under some filter.
- `simulate/survival.py` says whether a job outlives a dead port or switch. The downtime, the stress test, the study and the ranking ask it.
- One reader of typed figures serves the commands and the service, and the pages' script mirrors it.
- `validation/claims.py` reads the report's sentences and tables, and works them out again from the saved results, under many filters and prices.
  It found nothing false on three searched campaigns of 64 GPUs, two of 1,024 and sixteen random sets of results. It was written after the fixes.
  It shares the time lost to failures with the report, and does not cover firmness or a design's study.

## What went wrong on the way

- Fatal links were first guessed from a result's ports and `gpus_cut_off`. That would have given a GPU with both ports on one
  leaf a stop for each link. So results now save the two counts, within `needs`, since [0.4.0 drops a new field](bugs/old-server-saves-without-a-field.md).
- With two serious wirings the knee is a tie, and the cheaper won even if it was 20% slower. Ties now go by training cost.

## Costs

`shortlist`, `score`, `report`, a role and an ended campaign's page read its log once, for the fine results. A key of under 32 digits
reads it too. A result has one more field. None of this was timed.

## Where not every result is read

Screen scores of over 10,000 wirings, running campaigns and campaigns that are archived on a service at first weighed only the front, the
textbook designs and users' own. They now weigh [all that could be the pick](bugs/archiving-drops-a-pick-off-the-front.md).
