# The page tried the futures at its previous question

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. While no pick was shown, a regret of 1.5% came out as 4.0%, and replaced the saved what-if.

Cause: The form kept the question of the last pick that was drawn.

Fix: It reads the filters when it is sent, and refuses one that cannot be read.

Test: The first in `tests/service/web/test_what_if_pages.py`.
