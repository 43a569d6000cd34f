# An unchecked list displaces the contenders

Kind: wrong answer. Status: fixed.

Found by reading the code. A running or archived campaign is ranked by its contenders. A list that has lost rows may dominate the true pick, which then was no contender.
The list was ruled out afterwards, so a worse wiring could be recommended.

Cause: Contenders were chosen by their scores alone.

Fix: Their table has one more column, by which a list that may lack its counts dominates no other wiring.

Test: `test_an_unchecked_list_displaces_no_contender` in `tests/report/test_pick.py`.
