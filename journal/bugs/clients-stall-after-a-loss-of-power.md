# After a loss of power on a busy machine, some clients made no progress for two minutes

Kind: hang. Status: open.

Found by `test_promises_are_kept[power]`, which failed in one full run and passed in the four before it. After `power_while_rejoining`, the test waited 120 s for a result in each partition in use.
Only `resumes` broke. Fifteen of the sixteen partitions saved results in that time.

What the record shows:

- Partition 0 saved nothing, and had no work. Its last two campaigns had ended before the wait, and were deleted. The test counts a team's campaign as in use until the team has submitted its next.
- From 4 s to the end of the wait, reads of results often got 503, "This server holds as much as it can", at every server (`service/api/allowance.py`).
- Archiving one of those campaigns took 59 s. Servers logged timeouts of requests that they had relayed.

Cause: Not traced. The teams seem to have been held up before their next submission. A server's allowance for answers may have stayed taken by reads whose peers lost power.

Fix: None has been tried.

Test: Only that one, which shows it now and then. There is none that is expected to fail.
