# A result can name a cable list that is not stored

Kind: broken promise. Status: fixed.

Found in testing, with a worker that was made faulty. A sound one sends its task's own design back.
The result was saved. Its campaign then ended about four minutes late and could not be archived, and `audit --rescore` stopped at it.

Cause: a result's fields were checked one by one, and the hash only for its form.

The fix: before a partition saves a result that names a list by its hash, it looks up the list's first part, which is written last.
It does so as it looks up a user's request, and once for each list. If the part is missing, the result is refused like any other invalid one, and the task is tried again.
Results with no such hash cost no read.

A campaign that already holds such a result can be archived: an empty `cables-HASH.csv.missing` stands for the list. `audit --rescore` names the result as a problem, and scores the others.

Test: `test_a_result_that_names_a_cable_list_that_is_not_stored_is_refused` in `tests/service/core/test_bad_records.py`, and `tests/service/api/test_missing_cable_lists.py`.
