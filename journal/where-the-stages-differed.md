# Two places where the screen and the fine stage differed

## A failure of 1.1% or 14.2%

A user scored a Llama 3 405B job with `cp: 8` and `pp: 8` on 9,216 GB300s, on a sprayed wiring whose leaves each serve every stage.
`explain` said that the worst switch slows it by 1.1%, and its fine score said 14.2%. We took the screen to be wrong. It was the fine stage.

| With that leaf down | Step, s |
| --- | --- |
| The screen | 8.269 |
| The fine stage, each transfer with the fabric to itself | 8.269 |
| The fine stage | 9.338 |
| The same without the laps | 8.270 |
| The same with 10% of jitter in every computation | 9.349 |

So laps of different stages collided far more than the screen expected: one alone takes 2.3 ms, all together 12.1, and 6.2 can be hidden.
A first guess was that stages keep exact step, and a second that the screen's mean lap hides what a mix of short and long ones would expose. Jitter ruled the first out.

The step's graph holds a pass as a few stretches, each with its repeats, since the screen only adds them up. The fine stage ran them in that order: 47 ms of computation, and then all
the laps of all four layers back to back. A pipeline's stages are only one send apart, so all their bursts met. A real pass has a lap in every layer.
Now a pass's stretches take turns. The same goes for sharded weights. A pass with only all-to-alls had them evenly spaced already.

| Uplinks of a leaf | Screen: healthy, failed | Fine before | Fine after |
| --- | --- | --- | --- |
| 7, the user's | 8.178, 8.269 | 8.178, 9.339 | 8.178, 8.298 |
| 6 | 8.178, 8.269 | 8.195, 9.736 | 8.178, 8.396 |
| 5 | 8.178, 9.692 | 8.455, 11.783 | 8.178, 9.293 |
| 4 | 8.178, 9.783 | 8.958, 11.785 | 8.415, 9.284 |
| 3 | 8.178, 18.215 | 9.819, 18.730 | 8.522, 16.767 |

It costs one more task a layer, and nothing in the screen. One random job moved from 1.107 to 1.123 times its screen, so that test's limit is now 1.13.

The stages still differ by several percent on thin wirings, so `explain` now shows the final stage's failures, with the bits of the saved score. That costs the packed half of a final score.
Showing the fine stage's would cost a third as much, but it fails only one switch, and a pick's page would again disagree with its table.

## Team 02's best wirings, 3% too slow

With `pp` before `dp`, all 16 stages' sends share a leaf's uplinks. The screen gave each send J, its time with all stages sending: 3.6 ms, against A = 0.7 ms alone.
Some 60 sends lie on the longest path, so that was 0.17 s of 8.9. In the fine stage they hardly ever meet, since each stage starts its pass one send later than the one before.

A send now takes A + (J - A) min(1, k J / F), for a forward pass's computation F. The table has the fine step over the screen's, in percent, on 100 wirings of team 02's best 1,600.

| k | Packed: least, root mean square | With a switch down | Scattered: least, most |
| --- | --- | --- | --- |
| Infinite, as before | -1.5, 0.23 | -3.5, 0.41 | -2.6, +3.4 |
| 4 | -0.2, 0.10 | -1.0, 0.19 | -0.6, +5.5 |
| **2** | -0.2, 0.10 | -0.5, 0.17 | -0.4, +6.2 |
| 1 | -0.2, 0.10 | -0.4, 0.16 | -0.3, +6.6 |
| 0: always A | -0.2, 0.10 | -0.4, 0.16 | -0.3, +6.9 |

On 300 random small jobs k changed next to nothing, but always A made the worst case 21.6% too fast, not 12.5%. With k = 1, faster GPUs lengthened one screen by 0.12%, which a test of that law caught.
The cost is that some scattered runs, whose error the old one had hidden, are further too fast. That direction only wastes a re-check. It also routes one more load, and only for this order.

**Could a search have given a good wiring up?** We applied `giving_up`'s rule to the best 1,200 wirings of a search of team 02, and re-checked every one that a rival beat by the margin.

| | Fine delay over the screen's | Beaten by the margin | Of those, faster or more resilient than the rival in the fine stage |
| --- | --- | --- | --- |
| Before | 0.61 to 1.07 | 176 | 0 |
| After | 0.94 to 1.19 | 177 | 0 |

Before, it was possible in principle, since the margin allows for 0.67 and an earlier search had shown 0.41. The nearest case had 0.19% to spare, and now has 0.7%.
