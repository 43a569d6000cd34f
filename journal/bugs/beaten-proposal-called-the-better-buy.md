# A proposal that screened wirings beat is called the better buy

Kind: wrong answer. Status: fixed.

Found in tests of clients. On a cancelled campaign of 16,384 GPUs, `shortlist` said of a screened proposal of 199M
"If they hold it is the better buy". Its verdict, further down, named a wiring that beat it for 58M less.

Cause: The proposal was ranked only against wirings with fine scores, of which an unfinished campaign has few or none.
Fix: While the re-check is unfinished, a proposal that a wiring with only screen scores beats is not held against the pick.

The test is in `tests/report/test_verdicts.py`. Cost: None.
