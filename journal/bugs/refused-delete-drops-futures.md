# A refused deletion had already deleted the futures

Kind: a loss. Status: fixed.

Found by a model acting as a tester of 0.8.0. `DELETE` got 503 with `in_use`, and the campaign stayed, but its two copies and their 180 results were gone, with the order of the capped pick.

Cause: Each future was deleted in a commit of its own, before the campaign's heirs were checked.

Fix: The heirs of the whole family are checked first, ignoring those within it. One guarded commit then deletes all. It can guard the heirs of 64 members. An heir that is created at that moment for any other says in its status that its reuse was cut short.

Test: `test_a_refused_delete_changes_nothing_and_an_accepted_one_takes_all` in `tests/service/web/test_families.py`.
