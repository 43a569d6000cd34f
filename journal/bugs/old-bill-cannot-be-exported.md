# A result of 0.6.0 whose bill had changed could not be exported under its own campaign

Kind: broken promise. Status: fixed.

Found in tests of bills. Older campaigns are promised to export, with their bills. Once [parts were chosen by their orders](../tender.md), `export`, `explain` and `evaluate` refused a result
whose bill no part of the quote gave any more. So did `report --no-prices` if one was on the shortlist, and the full report had no page for it.

| Run by 0.6.0 | Results refused |
| --- | --- |
| `examples/offers.yaml` | 0 of 204 |
| `examples/halls.yaml` | 3 of 186 |
| `examples/growth.yaml`, with 1,024 GPUs | 0 of 114 |
| The same, with a licence for each port | 170 of 170 |
| Random quotes with many competing lines, one or two wirings each | 44 of 299 |

Cause: a result stores its cost and not its parts, and only 0.6.0's estimates give those parts. A first cure tried the quote without each line, which restored 33 of 77 bills.
No quote restores licences that were bought too early, or too few shuffles. An equal cost did not promise the same cable list either.

Fix: `fabric/old_pricing/` keeps 0.6.0's estimates as a migration, and shares whatever did not change. `as_saved` gives an old result an `OldQuote`, under which `assemble` uses them. No new result is priced so.
An old order with [too few long shuffles](order-lacked-long-shuffles.md) has no cable list that agrees with its bill. It is exported as it was, and its exports, its page and its bill say that it cannot be cabled.

Tests: `tests/report/test_as_saved.py` has digests of what 0.6.0 itself exported, and `tests/cli/test_old_wirings.py` the licences.
`python -m validation.quotes.old_orders` compares the bills, cable lists, racks and moves of random quotes with the real release's, byte for byte.

Since 0.8.0 that code is deleted, and such a result [gets today's order](../saved-orders.md#old-orders).

Cost: about 800 lines that must not be improved. `evaluate` scores an old result with halls on one core.
