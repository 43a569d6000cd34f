# A fault run that stalled was said to have lost 9,800 results

Kind: a wrong checker. Status: fixed.

On cores that five times as many processes shared, the run with real agents saved one result a second, and did not read all of its final logs in 120 s.
The checker took each unread log for an empty one. It reported eight broken promises, with `durable` first, and the one that was really broken came last.

Fix: if the final listing is missing, campaigns whose logs were never read are not judged. Such a record always breaks `resumes`, so it still fails. With the listing, a missing log is a loss as before. That record now breaks `resumes` alone.

Nothing recorded why two earlier runs of the suite had failed, since their output was cut short and pytest deletes its temporary folders. A failed test's records and logs are now copied to `out/failed/`, and the output ends with the last lines of each failure.

Tests: the last of `tests/faults/test_checker.py`, and `tests/test_failures.py`.
