# A host's connector was put in two shuffles

Kind: wrong answer. Status: fixed.

Found by `python -m validation.quotes.solver`, whose run it ended: the order of rich seed 910121 failed its check, as "a leg is plugged into two connectors". No such order is ever saved, but the wiring had none and so could not be picked.

Cause: A draft that follows its answer literally narrows some switches' connectors, link by link. The two links of one host's connector then had unlike shapes, and were bundled apart.

Wrong guess: that single links were widened to join a bundle without the other links of their cage. That could happen too, and is mended, but changed nothing here.

The fix: the links of a host's connector all take its narrowest width. Afterwards every one of 710 drafts for 300 further seeds passed the checker, and not only those that won. The validation now counts such an order and goes on.

Test: `test_the_links_of_a_host_s_connector_stay_in_one_shuffle` in `tests/fabric/test_solver.py`.
