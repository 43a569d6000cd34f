# The first of a job's layouts stood for all of them

Kind: wrong answers. Status: fixed.

Models acting as testers and as a reviewer of 0.8.0 found the first three. The rest showed once reading the first layout had become an error.

| Reader | What it got wrong |
| --- | --- |
| Calibration | It asked for `ep_overlap` only if the first layout needed it. A later one was scored with all its experts' traffic hidden, and won at 1.119 s against 1.149. |
| The usual futures | "Twice as wide" widened only the first layout, so any wiring could stay at today's width. "No traffic overlaps" looked only at its `pp`. |
| A future's file | `parallel: {ep: 4}` changed the first layout and dropped the others. |
| A measurement | It was taken to be of the first layout, so reordering the list changed the fitted rate. |
| Ties | Of two equally fast layouts, the result named the earlier. |
| Phases, mixes and `check` | The sizes of earlier phases' jobs, the servers of tenants, and the textbook designs that have routes went by the first. |
| Checks of several jobs | They paired first with first and second with second, and not each with each. |

Cause: `Workload.parallel` meant both the only layout and the first of several.

Fix: it now raises for a job that lists several. Readers take `layouts` or `in_each_layout`, and an edit of `parallel` changes every layout. [The decision](../no-special-layout.md) has the designs.
A measurement must state the fields in which its job's layouts differ. A usual future leaves out a layout that cannot be widened.

Test: `tests/simulate/test_no_special_layout.py`, and `test_the_usual_futures_change_every_layout_and_assume_stock_software` in `tests/campaign/test_stated.py`.

Cost: a file that measures a job with several layouts may have to add `parallel` to that measurement. No step time changes.
