# A new breeder forgets wirings that were put off

Kind: broken promise. Status: fixed.

Found by reading the simulation's check of `nothing_left_out`, which had been narrowed to pass over a campaign that has had two breeders, after three seeds failed. In the simulated
world a campaign ended with 36 promising wirings [put off](../allowances.md). After an extension by one evaluation, with no fault, its status counted none. The verdict `settled` rests on that count.

Cause: They were kept in the breeder's memory, and the 256 fastest in its bookmark. A bookmark is only a cache. It is deleted when the campaign ends, a log of under 2,000 results
has none, and that of a campaign with offers is empty.

A second cause showed once they were stored: seed 176 lost one that its new breeder had restored. A review of the waiting wirings dropped the dominated ones from a copy of the list,
and then applied that copy's mask to the whole list. So for each dominated wiring it dropped one of the newest instead, even with one breeder and no fault.
The figures in [allowances.md](../allowances.md) were measured with that bug.

Fix: The breeder appends each put-off wiring to `d/ID/p/`, at most twice a second and always before `done`. The worker repeats its report, to whichever breeder the campaign
then has, until that commit is acknowledged. A successor restores them all, 512 a step, and gives no verdict until it has. A return that rules one out writes a tombstone.
The review masks the right list. The copies in the bookmark and the status are no longer used, and the check has no exception.

As with a result, one whose worker and breeder both die before the acknowledgement counts as never evaluated.

| Rejected | Why |
| --- | --- |
| Taking over the wirings that the status names | It was built, and kept 8 of the 36. Seed 117 of 200 still failed. |
| Never saying `settled` under a new breeder | No extended campaign could settle. |
| A stage of the log, saved by partitions | Up to 40% of proposals are put off. Every reader, cursor, summary and archive would carry rows that only a breeder needs. |
| A key for each commit | A slow campaign would make 7,200 keys an hour. The last batch is rewritten instead, until it has 1,024 lines. |

Tests: `tests/service/core/test_put_off.py`, `test_forgetting_a_dominated_wiring_keeps_the_promising_ones_behind_it`, and the simulation's 200 seeds.
