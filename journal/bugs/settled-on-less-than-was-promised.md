# `settled` was said on less evidence than 0.4.0 promised

Kind: broken promise. Status: fixed.

Found on review of the [climber](../climbing.md), and by tests of the search. It was never released. Both parts were shown on the search's own classes and recorded runs, not on a cluster.

- Two runs of `512-experts` said `settled`, though the front of their first quarter did not match 98% of the last.
- Of the 117 genomes that the families of few parts were owed on `1152-racks`, 35 were dropped from the list. With twelve switches, 60 of 106 were.

Cause: The first quarter was held only to the designs near the fastest, so that more runs would settle. And the families' draws were shuffled into the list, which was then cut at 12,000 genomes.

Fix: The first quarter must match 98% of the whole front again. The families' draws are owed wherever they stand in the list.

Test: `test_late_finds_keep_their_family_open` in `tests/search/test_trust.py`, and `test_a_long_list_spares_no_family_its_draws` in `test_coverage.py`.

Cost: One of seven held-out runs that meet the aims says `settled`, where three did. A long list takes some tens of screens more.
