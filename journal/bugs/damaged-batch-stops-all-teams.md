# One damaged batch stops every team's campaigns

Kind: hang. Status: fixed.

Found in tests of clients' histories. A running campaign's batch was damaged, and its partition changed hands. No team saved anything after that.

The partition logged the damage and never answered that campaign's claims, so workers filled up with them.

The partition fails the campaign, and answers `closed`. It does the same to a user's evaluation in a finished campaign, which would have hung.

The tests are in `tests/service/core/test_damage.py`. Nothing else was tried. A partition reads one more key for each campaign.
