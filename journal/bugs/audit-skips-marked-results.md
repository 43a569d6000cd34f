# `audit --rescore` passed a folder whose damaged `marked.json` changed the pick

Kind: wrong answer. Status: fixed.

Found in tests of the operator's tools. One flipped bit of a cost in `marked.json` made `shortlist` recommend a dearer wiring, and the audit passed.

Cause: The audit held only the fronts against the log. Picks are also made from the marked results, the verdicts and the contenders.

Fix: Each of those lists must equal the log's results, and lack none. So must the keys and scores of `front.csv`. The cursors of the status and the
fronts are worked out again too, which shows a changed score anywhere in the log. `report.html` and the names in `proposals.json` are not checked:
no command reads the first, and the second is no copy.

Test: `tests/cli/test_audit.py`.

Cost: Eight more requests, and a hash of each result.
