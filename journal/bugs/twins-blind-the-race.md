# Twins that agree make the race sure of a wiring that is unlike them

Kind: a wrong answer. Status: fixed, with a rare miss left.

Found by a model that replayed team 04's log of 100,000, once [the largest gap](../race-peers.md) no longer re-checked most wirings near the best. In 3 of 7 replays the fine front overpaid by 13% near the fastest.
The missed wiring's resilience was 0.911 by its screen and 0.945 by its fine score. The race had given that estimate an error of 0.04%.

Cause: An error's size comes from how well each known wiring of a band is foretold by the others. Ties have been re-checked since 0.8.0, and a band can be all twins, each of which foretells the next exactly. A wiring with no near neighbour fell back on that band's usual miss, which was next to nothing.

Fix: A band's usual miss is at least the mean of all bands'. Twins keep their small errors, since their neighbours outweigh it.
On held-out fine scores of eight teams, the loss at the 2% quantile fell by 1 to 5%. The overpay showed in 1 of 9 replays since. That one is [the screen's error](underrated-resilience-hides-a-pick.md).

Test: `test_many_twins_that_agree_do_not_vouch_for_an_unlike_wiring_of_their_speed` in `tests/search/test_race.py`.

Cost: Five teams' replays made from 9% fewer to 19% more fine scores, and 2% fewer in all.
