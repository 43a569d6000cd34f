# Up to half of a search's wirings took an exact screen that was already dominated

Kind: lost speed. Status: fixed.

A model found it in the logs of a run at full size. Team 01 saved 54,000 exact screens, of which the front of their time dominated 47,000. On team 04 it was 39,000 of 43,000, and on team 06 23,000 of 34,000.

Cause: [a screen's worst failure is confirmed as an outage](../one-failure.md#the-screen), which is mostly 0.1 to 2% slower than the table. So every member of a front had a confirmed resilience, while a bound had only the table's.
A search proposes what lies just behind its front, and there that gap is the whole race. The frozen samples hid it, since their fronts were from before confirming.

Fix: the worst of the leaves that a bound guesses is screened as an outage too. It counts in every exact screen, whatever the rivals, so it is a true bound and can end one. The wiring is also judged before each later outage. The samples are frozen anew.

Test: `test_a_rival_that_is_as_resilient_by_its_outage_wins_without_the_search` in `tests/simulate/test_screening.py`. None of 6,658 bounds of the ten teams was unsound.

| Exact screens among 100 logged wirings | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 58 | 22 | 19 | 47 | 10 | 28 | 11 | 22 |
| After | 5 | 7 | 14 | 6 | 10 | 8 | 10 | 5 |

Cost: about a seventh of all wirings pay for an outage and still end as bounds. An exact screen makes the guesses even if it has no rivals, and a second outage if its worst leaf is not the guess. So team 07, which gains nothing, is up to a fifth dearer.
Where the guess proves worse than the table's worst, the screen's resilience is now lower, as its outage says. That was a few of a hundred exact screens, by up to 1.3%. But a front collects them: 92 of the 2,024 members of team 02's lost about three points of resilience. Other leaves may still be worse than the two that are confirmed.
[The decision](../bounds-and-outages.md) has the times and the other options.
