# The Python client's `score` ignores its offer

Kind: wrong answer. Status: fixed.

Found in tests of clients. `campaign.score(design, offer="bolt")` gave acme's result, at 216,000 where bolt's costs 240,000.

Cause: The offer was applied only to a file. The `score` command also tested its raw argument for being a file, so `vendor.csv@acme` got no name.

Fix: The offer replaces that of any kind of design, and an unknown one is refused. The command splits the offer off before it names the proposal.

The first fix cut a textbook name at its first `@`. The fix's tests showed that a NIC called `CX7@2x200` then became `CX7`, and that a campaign without offers was refused.
Only one of the campaign's offers is taken off now.

Tests: `tests/cli/test_scoring_under_offers.py`.

Cost: with an offer, `score` reads the campaign's input first.
