# Repacking can hide newer batches from the guard that looks for them

Kind: wrong answer. Status: fixed.

Found by the cursor's property test, once merges were grouped into fewer commits and so landed at other moments. Its guards for "the log holds nothing newer" held while 25 results were unread.

Cause: they asked only that each lane's next key be absent. Repacking stores a run of batches under its last key, and so frees that one again.
The service itself was safe, since it repacks nothing that a pending `done` could look for, and archives only after repacking. The test repacks at any time, and had passed by its seeds.

Fix: a guard can ask that a range of keys be empty, in both stores and in a lone node's replay of its log.

Tests: `test_every_page_extends_a_whole_prefix[4]` in `tests/service/core/test_cursor.py`, and the guards' cases in `tests/store/test_contract.py`.
