# A thin link between the first and last stages made the screen 4% faster

Kind: wrong answer. Status: fixed.

Found in a whole search of team 03, where such wirings were a fifth of the screen's front near the fastest. Side links led the rings of the first and the last stage over one link.
That took the screen's packed step from 5.69 s to 5.39, and left the fine stage's at 5.68.

Cause: The scatter of the gradients [holds up a stage's last all-to-alls](../held-up-sends.md) for as long as it takes that stage alone. Only the first stage's all-reduce is routed alone,
and the others took its ratio of alone to together. The shared link halved that ratio, so six stages that shared nothing seemed to scatter in half the time that their NICs need.

A wrong guess: that the thin link hid the hashing on the uplinks. Every load's pace was right.

Fix: A stage alone is never taken to have a better pace than the one that stands for it, unless it has that with all stages sending. The same holds wherever one stage stands for the others.
On 250 re-checked wirings of team 03, the gap's root mean square fell from 3.9% to 3.6%. It moved by at most 0.03 points on fifteen other campaigns, and rose on none.

We also tried to give a drained job's all-reduce no lead at all. That narrows team 01's gap, from 4.0% to 2.8%, but the screen is then up to 5.1% too slow on team 03, where it was 0.9%.
So it was not kept, and the screen stays up to 19% too fast on team 01's thin wirings, where the all-reduce also holds up the pipeline's sends.

Test: `tests/attack/test_held_up.py`.

Cost: none.
