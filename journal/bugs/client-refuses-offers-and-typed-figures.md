# The client refused offers and figures that the commands take

Kind: broken promise. Status: fixed.

Noted in testing. `design("recommended@acme")` and `bill("KEY@acme")` said that no wiring has that role, and `pick(max_cost="300k")` raised a `TypeError`.

Cause: Only the commands split off an offer, and `pick` took every filter for a number.

Fix: `named`, which both use, takes an offer. A key that was saved under another offer is refused with that reason, since a bill is a saved result's.
`Question.read` takes text and numbers alike.

Test: `test_the_client_takes_offers_and_typed_figures_as_the_commands_do` in `tests/cli/test_agreement.py`.

Cost: None.
