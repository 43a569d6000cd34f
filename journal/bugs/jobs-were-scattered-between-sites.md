# Jobs were scattered between distant sites

Kind: wrong answer. Status: fixed.

Found by buying for a pipeline whose halves stand 50 km apart. The search bought 80 long links, and 20 with `scattered_share: 0`.

Cause: The scattered placement shuffled all servers, whatever their halls, so expert groups crossed 50 km in a tenth of the score.
The drained one had the same fault in small: a missing server went to the end of the cluster, and the group at the border then straddled it.

Fix: Halls that routes of up to 2 km join are one site, which `cluster.site_starts` records. Each site is shuffled and drained by itself, and keeps the ranks that it has when packed.
2 km is the reach of FR optics and 10 µs. It is a judgement, so the field can be stated. A site whose halls are not listed together counts as several, which moves no rank too far.

The same search now buys 20 long links, and 16 with `scattered_share: 0`. Neither had settled.

The screen's shared rounds send each server to the next in the shuffle. That would hide a pipeline's crossing, so a campaign of several sites routes each round by itself.

Cost: None on one site, where no score changes by a bit.

Test: `tests/simulate/workload/test_sites.py`.
