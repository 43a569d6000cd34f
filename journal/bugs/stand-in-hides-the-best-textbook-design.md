# A settled answer named the wrong best textbook design, or none

Kind: wrong answer. Status: fixed.

Found in tests of picks, in three of ten random campaigns. After two other questions, the pick was said to save 16.7% where it saved 12.9%.

Cause: Once there were ten finalists, any that matched a listed wiring stood in for it. The pick nearly always matches the best textbook design, but is none. So the row went to whichever an earlier question had left.

Fix: Nothing stands in for that design, and a finalist that costs as the pick does stands in for no way to spend less or more. Those rows are chosen beside the pick by final scores, whose family may not be the fine leader's.
Scoring all of those rows with no stand-in was tried first. It brought back a round for each late twin.
Textbook designs are still put forward by their fine scores, so of two within that stage's error, either may be named.

Test: `test_no_finalist_stands_in_for_the_best_textbook_design` in `tests/report/test_question.py`.

Cost: Usually one more final score for a question. [The times through `shortlist`](broken-finalist-keeps-its-role.md) cover both fixes.
