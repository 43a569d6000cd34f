# A verdict advises scoring a proposal where that is refused

Kind: wrong answer. Status: fixed.

Found by reading the commands' messages. Of a proposal with only screen scores, the report of an archive's file or of an old simulator's campaign said
"score it with --stage fine". `score` refuses both.

Cause: The advice knew only whether the campaign was archived on the service.

Fix: For files with no store it advises `evaluate`, and for an old simulator a new campaign.

Test: `tests/report/test_verdicts.py`. Cost: none.
