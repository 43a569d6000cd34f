# A fit guesses which cards ran, and how trays were spread

Kind: wrong answer. Status: fixed.

Found in tests of calibration, as two leads. `check` showed both, each with "0.0% unexplained":

| The test | Fitted | True |
| --- | --- | --- |
| Cards 0 and 4, which have an uplink each, shown to CUDA as 0 and 1 | 0.9 | 0.45 |
| The four cards that have a NIC, shown as 0 to 3 | 0.675 | 0.45 |
| 12, 10 and 6 trays of three racks, with `gpus_per_server: 72` | 0.42 | 0.7 |

Cause: cards that are numbered from 0 were taken as a host's first, unless their speeds differed. Trays filled one domain after another, and the last took what was left.

Fix: a test of a host's first few cards is also simulated on the other blocks of as many, and on every second card, every third and so on. It is refused if one of those differs by over 2%, or 10% under `ecmp`, where seeds add luck.
Comparing the cards' leaves instead would have refused non-blocking fabrics too. Hosts that do not divide into the stated domains are refused, unless a cable list places them by name. With one, the last row fits 0.7.

Tests: `test_cards_that_may_be_renumbered_are_not_guessed_where_they_share_links_differently` and `test_trays_that_are_spread_unevenly_are_fitted_only_where_a_list_places_them`, in `tests/calibration/test_as_measured.py`.

Cost: up to seven more simulations, for a test that uses only some of a host's eight cards.
