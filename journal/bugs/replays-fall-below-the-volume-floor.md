# A replay can end before its busiest link could

Kind: wrong answer. Status: open.

It showed while tracing screens that seemed 25 to 50% too slow. On one wiring of team 10 whose GPUs forward traffic, a scattered wide all-to-all took these multiples of the ideal step:

| The screen | The paced simulation | The busiest link's bytes over its capacity | A replay |
| --- | --- | --- | --- |
| 3.82 | 3.67 | 3.47 | **2.27** |

So the replay is wrong, and not the screen. Three wirings of team 09 showed the same, 1.28 against a floor of 1.55. The cause is not traced.

That wiring's final score still has it: 4.36 s for that job, where its screen has 7.36. Its fine score now keeps close to the screen, by its prior. The final step is 1.3% below the fine one, so such a wiring can win a pick that it should not.

Next: find which links a replay leaves out, and hold each replay to that floor.
