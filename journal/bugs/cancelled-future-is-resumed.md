# A waiting `whatif` resumed a cancelled future

Kind: a broken promise. Status: fixed.

Found by a model acting as a tester of 0.8.0. It ran again after 16 s, on its whole budget.

Cause: The client repeated the request at each other server after any problem, and each repeat resumed the future. Cancelling the campaign stopped no future.

Fix: The answer says that its work was `stopped`, and the client then asks no other server. `cancel` takes the futures too. A later request resumes on its own budget, and a folder stops whatever an interrupted command left running. An unsettled answer no longer replaces a settled one.

Test: `test_a_cancelled_what_if_stays_so_and_resumes_on_the_budget_that_is_asked` in `tests/service/web/test_families.py`.
