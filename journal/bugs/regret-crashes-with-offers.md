# `validation.regret` crashes on a campaign with several offers

Kind: crash of a tool. Status: fixed.

Found in testing.

Cause: it scored every wiring under the whole campaign, not under that of its offer.

Fix: `validation/pooled.py` keeps an evaluator for each offer.

Test: `test_each_offers_wiring_is_scored_under_its_own_campaign` in `tests/search/test_measuring.py`.
