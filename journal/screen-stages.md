# Whose pace a pipeline stage has

`staggered-stages.md` has the gap between the two stages and how it was found. These are the screen's
own choices in closing it.

**A pace for each stage.** The first screen charged every stage the busiest resource anywhere. That
kept all symmetry, but could not say which of two like leaves is the worse to lose.

| Option | Verdict |
| --- | --- |
| Slow only the stages under the failed leaf | Wrong for transit, and no help for a healthy local bottleneck. |
| Tag each link and server with the stages that use it, and take a peak for each stage | Chosen. Regular wirings lose the shift between stages as a symmetry, but they are the cheap ones. |

**Staggering under a failure.** The blend of a stage alone and all together was at first a constant
from the healthy paces. A search found the hole: where two stages share a link, a failure that doubles
one stage's own load leaves the joint peak alone, and looked free. 12 of 25 front members overstated
resilience by 0.025 to 0.046. The reverse case was understated, 0.687 against 0.901. The lone loads
are now re-routed under every failure too, and most failures leave most of them untouched.
