# A saved wiring took the name of an offer that does not exist

Kind: wrong answer. Status: fixed.

Found in tests of answers. In a campaign without offers, `old/KEY@nonsense` was shown with "offer nonsense".

Cause: The name was copied into the design, and such a campaign never looks at it.

Fix: It is refused. A wiring from another campaign's offer loses that name there.

Test: `test_a_campaign_without_offers_has_none_to_name` in `tests/cli/test_old_wirings.py`.

Cost: None.
