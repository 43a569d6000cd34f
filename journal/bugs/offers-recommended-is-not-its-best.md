# Without a GPU price, `recommended@OFFER` was not the offer's best

Kind: wrong answer. Status: fixed.

Found in tests of picks. `shortlist` gave an offer's best at 86,000, and `export out recommended@dear` ordered another at 106,080, as settled.

Cause: The role was looked up on the offer's own shortlist, where it is the knee if there is no price. Offers are compared, and settled, by training cost at a guessed price.
Roles were also matched by their small letters alone, so `best of Acme` was refused and `best of a1` matched `best of a2`.

Fix: The role is the wiring of the offer's bid. `knee@OFFER` still gives the knee. Roles are matched exactly, and then by their words and digits in any case.

Test: `test_without_a_gpu_price_an_offers_recommended_wiring_is_its_best` and the next, in `tests/report/test_offers.py`.

Cost: none.
