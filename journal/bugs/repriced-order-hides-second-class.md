# An order that was priced afresh did not say that it needs two lossless classes

Kind: missing warning. Status: fixed.

Found in tests of upgrades, which followed the changelog. `export NEW OLD/KEY --format order` wrote the order of a wiring that NEW would never recommend, with no word on deadlock.
Its only warning was to start a new campaign, which had just been done.

Cause: the notes came from the old result, which has no `needs_second_class`. A textbook name or a file had no such note at all.

Fix: unless the campaign itself has scored the wiring, `export` works the need out from the wiring and that campaign's limits. The warning on old scores now says that the bill is today's.

Test: `test_an_order_warns_by_the_limits_of_the_campaign_that_prices_it` in `tests/cli/test_lossless_default.py`.

Cost: one check of the routes' valleys, where the campaign states no classes. It was not timed.
