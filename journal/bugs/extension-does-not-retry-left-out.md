# Extending a running campaign did not try its left-out wirings again

Kind: a broken promise. Status: fixed.

Found by a model that followed the status's advice. It replaced a worker that was short of memory and extended the campaign, which ended without 11 wirings, textbook builds among them.

Cause: only a new breeder asked for what was left out, and a running campaign keeps its breeder. An abandoned re-check also counted as ended, so a later request for it was ignored. That defeated the appeals of re-checks too.

Fix: a breeder asks again at each new version of its budget, and `Rechecks.request_again` revives an abandoned re-check.

Test: the last of `tests/service/core/test_extensions.py`.
