# A new breeder forgets wirings that were put off

Kind: broken promise. Status: open.

Found by reading the simulation's check of `nothing_left_out`, which passes over a campaign that has had two breeders. In the simulated world a campaign ended with 36 promising
wirings [put off](../allowances.md). After an extension by one evaluation, with no fault, its status counted none. The verdict `settled` rests on that count.

Cause: They are kept in the breeder's memory, and the 256 fastest in its bookmark. A bookmark is only a cache. It is deleted when the campaign ends, a log of under 2,000 results
has none, and that of a campaign with offers is empty.

A partial fix: a successor also takes over the wirings that the stored status names, which are the cheapest of the eight fastest families. The same extension then counts 8.
The others are found again only if the search proposes them again. So the count can be too low, and once the kept ones are scored or matched, `settled` can be said too soon.

What would mend it: save all of them, under each offer, with the checkpoint and with the campaign's last summary. Then drop the exception from `check_done`.

Tests: `tests/service/core/test_put_off.py`, one of them expected to fail.
