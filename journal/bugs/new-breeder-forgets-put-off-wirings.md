# A new breeder forgets wirings that were put off

Kind: broken promise. Status: open.

Found by reading the simulation's check of `nothing_left_out`, which passes over a campaign that has had two breeders. In the simulated world a campaign ended with 36 promising
wirings [put off](../allowances.md). After an extension by one evaluation, with no fault, its status counted none. The verdict `settled` rests on that count.

Cause: They are kept in the breeder's memory, and the 256 fastest in its bookmark. A bookmark is only a cache. It is deleted when the campaign ends, a log of under 2,000 results
has none, and that of a campaign with offers is empty.

A partial fix: a successor also takes over the wirings that the stored status names, which are the cheapest of the eight fastest families. The same extension then counts 8.
The others are found again only if the search proposes them again. So the count can be too low, and once the kept ones are scored or matched, `settled` can be said too soon.

The simulation's check had been narrowed after three seeds failed. With the partial fix and the whole check, seed 117 of 200 fails: its breeder is lost 0.6 s after it put a wiring off, before any note named it.
Simulated workers put wirings off only while there is no front, so the seeds understate how often this happens.

What would mend it: save all of them, under each offer, and keep them when the campaign ends. Each must be stored before its worker forgets it, as a result is.
Never saying `settled` under a new breeder was rejected, since then no extended campaign could settle.

Tests: `tests/service/core/test_put_off.py`, where one is expected to fail. So is `test_the_status_counts_put_off_wirings_after_any_fault` in the simulation.
