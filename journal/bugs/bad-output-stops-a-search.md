# A worker's bad report, or a copy's bad output, could stop a campaign for good

Kind: broken promise. Status: fixed.

Found by reading the new code for put-off wirings and copies against `resumes`, before any release had them.

Cause: there were three.

- A breeder stored the genome and best case in a report of a lapsed lease unchecked. With no tiers, a missing parent, a gene of 0 or no work, every later breeder failed on that line.
- A copy's proposal that named an offer became a task which no result could end.
- Any answer of a copy counted as health. One that took its history and then died at its first proposal, as after an error in the search, was started again for ever, and the campaign stood still.

Fix: such a genome is acknowledged and dropped, and a best case of no work is a malformed frame. A copy that names an offer is replaced.
After eight copies of one share that filled no order, the breeder gives way to a new one, which proposes by itself and so meets and reports any error.

Test: `tests/service/core/test_put_off.py` and `tests/service/core/test_copies.py`.

Cost: one look at each proposal. Other meaningless proposals need none, since evaluators refuse them.
