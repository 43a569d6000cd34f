# Who pays for spare time

A team with 40 campaigns, beside nine with one each, got 0.40 of an equal share from 10 to 20 s after all were
submitted. At first the benchmark's settling time was lengthened to 30 s, as if that were a fair debt. It was not.

A trace by the second showed the team with four or five shares for about 7 s, and then starving. A young campaign
may have only 64 screens in flight, so the nine could not use their shares, and the 40 filled the rest. The team
then had to pay for time that nobody had wanted, and a debt is dear: with ten teams, each second of the machine by
which one is ahead starves it for nine.

| Rule | Its share from 10 to 20 s, on three seeds | From 20 to 30 s |
| --- | --- | --- |
| Owed 2 s of the machine | 0.30, 0.33, 0.40 | 0.08, 0.19, 0.16 |
| Owed 2 s of a share | 0.47, 0.56, 0.63 | 0.62, 0.81, 0.57 |
| That, and one re-check an ask | 0.44, 0.41, 0.45 | 0.57, 0.75, 0.62 |
| **That, and spare time is free** | 0.93, 0.80, 1.00 | 0.87, 0.91, 0.79 |

Those are from `python -m experiments.spare_time.compare SEED`, at `cfd486f`. There were two causes, and we had guessed only the
first. Mending it took the real benchmark from 0.53 to 0.67, on a busy machine.

1. Each idle team was owed up to 2 s of the *machine*, so nine were owed 18 s. Now it is 2 s of its own share.
2. The 40 campaigns' textbook re-checks, begun on an idle machine, were still running when the others came, and
   were charged in full. Now a task is free if it is asked for while every other team is far behind and has nothing to run.

## What else was tried, in a draft of that model

| Option | From 10 to 20 s | Why not |
| --- | --- | --- |
| A team holds one re-check an agent, unless it has no screens | 0.6-0.8 | It only brings the dip forward, and delays re-checks. |
| Debts are paid by instalments | 0.7-1.1 | It rewards a low first guess, and reached 1.2 later. |
| Time is spare only once the others are owed all that they can be | 0.7-0.95 | Teams that get a little are never quite that far behind. Half of it was chosen. |
| Time is spare as soon as the team is level with the others | 8 | A tie makes it free for ever. |

## A team that falls silent

A re-check is charged when it is leased. So a young campaign that took a few long ones was asked for nothing for 10 s or
more, which looked like a slow recovery when its breeder had just moved. After a move it was also charged for
re-checks that other agents were still running. Those are now refunded, and a team in debt is asked for one screen every 2 s.

That screen must not wait in the agent's queue behind poorer teams. We first let every job go ahead after 0.5 s. But a campaign at its cap
runs at the pace of its tasks' round trips, so the nine lost ground, and one real run gave the large team 1.21. Now only that screen goes ahead.
The large team also swung between 0.6 and 1.4 of its share, since 40 campaigns on 125 agents are nearly always charged a first guess for a
re-check. A campaign now starts from its team's mean.

## Fewer re-checks in one ask

The large team's share still swings by the second, and lumps of re-checks were the suspect: one ask can bring four,
which are charged at once. So an ask was limited to two shares' worth, which is two re-checks with ten teams on 8 evaluators.

| The large team, in the same model, on eight seeds | From 10 to 25 s | Mean | Its worst second |
| --- | --- | --- | --- |
| **No limit** | 0.75-0.92 | 0.85 | 0.44-0.66 |
| Two shares of re-checks an ask | 0.73-0.93 | 0.83 | 0.44-0.77 |

The share was better on four seeds and worse on four, so it was left out, though the worst second rose on six. The large team was the one with the least in all
sixteen runs: the rule errs against it, and is far from the target's 1.2.
