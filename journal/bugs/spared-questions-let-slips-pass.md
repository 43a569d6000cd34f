# Rules that spare sound files a question let slips pass

Kind: wrong answer. Status: fixed.

Found in testing, by reading about 250 files before and after [those rules](sound-files-taken-for-slips.md), which were in no release. These had been asked about, and were then read in silence:

- `LAG to spine` or `redundant for HA` on every uplink without ports. Each row counted as one cable.
- A bill of six spines beside rows for four, if its line was the fourth.
- `spine4 in 2028`, `2 uplinks 2027`, and `Project total: 88 cables` above 80 rows.
- `Tentative` among `Firm` in a column `Label`.

Cause: Each exception was wider than its reason. Any English word passed for proof that a cell counts nothing, and any number in a bill's line for its quantity.

Fix: English that speaks of several cables is asked about. A bill's quantity is the number after the part. A time is no place, a link is no month, and a label may say anything.

Test: the files in `tests/importing/corpus/pairs.py`.

Cost: None seen. The words for several cables are a list, so other words for them are missed.
