# Real workers fell silent in a starved fault run

Kind: wait. Status: open, and not traced.

`test_promises_are_kept[real agents]` broke `resumes` in two runs of two of the whole suite, at loads of 130 and 95 on 32 cores. In the second it broke no other promise.

The second record shows:

- Two workers, of one evaluator each, went on saving for 40 s of the wait of 120 s. Then neither claimed or submitted anything more, and neither logged anything.
- In that same second one server took five campaigns over from another, with no fault under way. All five had caught up 6 s later.
- All ten campaigns stayed `running`, also those that had not moved.
- Each worker still held a final score, granted 15 s or more before.

Our first guess was that a long task went round between starved workers. That was [a real bug](../stragglers-among-workers.md), but the run failed without it.

Two ideas are left. Each evaluator may have been starved in one long step, or in compiling for it. Or both workers lost their routes in the takeover, which sends them only changes.
The rig should dump the workers' stacks when a wait runs out.
