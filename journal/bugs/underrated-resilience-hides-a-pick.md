# A wiring whose screen is not resilient enough is never re-checked for a limit on resilience

Kind: a wrong answer. Status: open.

Found by a model that [settled 120 questions](../race-peers.md) on the logs of five teams. On team 04, the settled pick for `--gpu-price 5000 --min-resilience 0.9513` trains for 1.46% more than a saved wiring, by fine scores. No other question lost over 0.13%.
That wiring's resilience is 0.936 by its screen and 0.9515 by its fine score, and the race gave it an error of 0.1%. The same team's front overpays by 13% in about one replay of nine.

Cause: [The screen's failed step can be too long](the-failure-table-is-harsher-than-the-outage.md). On teams 02 and 04 it is exact for most wirings, but one in a hundred gains 5 to 7% of resilience, and no trait of the race tells which.
The rules that hold whatever the estimates say allow for a gain in the step alone, in 0.7.0 and 0.8.0 too.

Tried: [Larger errors for unlike wirings](twins-blind-the-race.md) mended most of the front's misses, but not this pick. Learnt weights for the traits made resilience's errors only 7% smaller.
Not built: the rule of peers for resilience. The gains are so large that it would name nearly every cheaper wiring under such a limit. The cure is in the screen.

Test: `test_a_lone_wiring_that_screens_below_a_limit_on_resilience_can_win` in `tests/report/test_lucky_finalist.py` is expected to fail.
