# A wiring whose dead links do little harm may never become a finalist

Kind: wrong answer. Status: open.

Only a finalist's dead links are simulated. Any other wiring is taken to lose 0.4 of its worst switch's slowdown to a GPU's link, and 0.05 to a trunk, where finalists give 0 to 0.9 and 0 to 0.24.
A finalist that loses more than those shares is [easier to beat](../flaps.md#the-race). But nothing finds a wiring that loses far less.

The regret is at most what the shares charge for links. On eight teams' 168 best wirings it was not seen once finalists were so handicapped. In a made-up case of 64 GPUs it is 0 at one failure a link a year, and 6.9% at 30.

To try: screen the six dead links for every wiring within that charge of the best. That takes 20 to 570 ms each, but needs a stage of its own, since fine scores do not depend on failure rates.

Test: `test_a_wiring_whose_dead_links_do_little_harm_becomes_a_finalist` in `tests/report/test_lucky_finalist.py`, which is expected to fail.
