# A search that gave up on an order barred the wiring for good

Kind: a wrong answer. Status: fixed where no order is found, though a few wirings now have no verdict. An order that is found, and is over a limit, still counts without a proof.

A model that read 0.8.0 found it. One run of `benchmarks/16k-parts.yaml` saved 5 failed orders among 543, each with "no way was found". Two of those wirings can be built.

Cause: The search had no word for giving up. It also had no proof for a large wiring, whose exact programme is too large to state.

Fix: A failed order needs an infinite floor. Without one the task ends as [a solver's fault](a-solver-s-fault-became-a-verdict.md), so nothing is saved, and the status names the wiring. That leaves a floor on the front and the campaign unsettled, so it must be rare:

| Change | By itself |
| --- | --- |
| One switch that lacks cages is stated alone, in whole numbers, and all others stay pooled | It proves that three of the five have no order, in 0.1 to 1.6 s. In shares, the halves of a connector that its odd links up and down leave dark had added up to a whole one. |
| The mender may put those two odd links in one splitter, and counts a freed lane as a gain | The fourth has an order, 0.9% over its floor. |
| For that, the links that fill no connector go to each spine in turn | So has the fifth, at 0.8%. They had all gone to the nearest spines, which had too few lanes to spare. |
| While no order keeps the limits, the exact programme is solved with no cost | It proves in 0.4 s that rich seed 930185 cannot keep its power, where 19 s had settled nothing. |
| An order over `max_cost` is improved past the usual 0.5%, while its floor is under the limit | No case that we know of passed by it. |

A second run of that campaign had one failed order, with a proof, and nothing left out. The splitters also took rich seed 931914 from 7.1% over its floor to 2.5%.

Wrong guesses: I took all five for failures of bundling. The first mender with splitters still counted connectors, and so spent its tries on turning cables into splitters. Trying splitters for every order over 0.5% made two take 18 and 28 s, for nothing. Putting `max_cost` in the programme with no cost settled none of three cases, in 36 to 74 s.

Left: some wirings get no verdict. Of 150 searches of random quotes, four had met a failed order, and at least two of those now end with a wiring left out (seeds 810118 and 810236). In the three wirings that were traced, only shuffles can seat the links. The exact programme has an answer, since it only counts their legs, and no bundles are found for it. Bundles would have to be variables of the programme.

Also, a wiring's cost and power are those of its order, also where that is not proved to be the best. So one whose order is over a limit is saved as failed, and its reason then ends with "in the best order that was found". Team 07 has four such in a run, and 2,000 random quotes had three.
Taking those for faults would leave most capped campaigns unsettled, with a member that nobody can buy. It is the same gap by which [a dear order](shuffles-can-leave-a-wide-gap.md) can take any wiring off a front.

Tests: `tests/fabric/test_full_switches.py`, of which one is expected to fail. Cost: a wiring with no verdict is tried three times, for up to about 20 s each.
