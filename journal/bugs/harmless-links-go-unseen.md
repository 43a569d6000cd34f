# A wiring whose dead links do little harm may never become a finalist

Kind: a wrong answer. Status: fixed.

Found by the project's own study of [flaps](../flaps.md#the-race), in a made-up case: 6.9% of regret at 30 failures a link a year. [Brute force](../picks-by-brute-force.md#harmless-links) then showed 3.0 and 4.8% on a real search, at 100.

Cause: Only a finalist's dead links are simulated. Any other wiring is taken to lose 0.4 of its worst switch's slowdown to a GPU's link, and 0.05 to a trunk, where finalists give 0 to 0.9 and 0 to 0.24.
A finalist that lost more than those shares was easier to beat. But nothing found a wiring that lost far less.

Fix: The shares no longer rule a wiring out. One that would beat the best finalist by 0.5% if its dead links did no harm gets a final score (`Contest.harmless_rivals`). A screened one is re-checked if it would with the largest such charge of any re-checked wiring taken off.

Not built: a stage that only screens the dead links. It would be cheaper for each wiring, but needs a new kind of saved result, and pays only at thousands of times the default rate.

Tests: three in `tests/report/test_lucky_finalist.py`.

Cost: none where links cost under 0.5% of the training time, as at up to 5 failures a link a year on 256 GPUs. At 30 a question took 116 to 225 final scores in place of 17, and at 100 it took up to 400.
