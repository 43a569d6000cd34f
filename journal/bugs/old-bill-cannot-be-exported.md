# A result of 0.6.0 whose bill has changed cannot be exported under its own campaign

Kind: broken promise. Status: open.

Found by the tester of bills. Older campaigns are promised to export, with their bills. Since [parts are chosen by their orders](../tender.md), `export`, `explain` and `evaluate` refuse a result
whose bill no part of the quote gives any more. So does `report --no-prices` if one is on the shortlist, and the full report has no page for it. Costs, fronts, `shortlist` and `audit` are unchanged.

| Run by 0.6.0 | Results refused |
| --- | --- |
| `examples/offers.yaml` | 0 of 204 |
| `examples/halls.yaml` | 3 of 186 |
| `examples/growth.yaml`, with 1,024 GPUs | 0 of 114 |
| The same, with a licence for each port | 170 of 170 |
| Random quotes with many competing lines, one or two wirings each | 44 of 299 |

Cause: a result stores its cost and not its parts, and only 0.6.0's estimates give those parts. Leaving one line out of the quote restores 33 of the 77 random bills that changed.
No quote restores licences that were bought too early, or too few shuffles. A fix needs 0.6.0's pricing kept beside the new one, which was not tried.

Until then, 0.6.0 exports the old order. After `run FILE --out NEW --from OLD`, `export NEW OLD/KEY` gives the same wiring's new one.

Test: `test_it_keeps_a_bill_whose_licences_were_bought_early` in `tests/cli/test_old_wirings.py`, which is expected to fail.
