# An extended campaign's duration includes the time that it lay ended

Kind: wrong answer. Status: fixed.

Found in tests of the pages, in a real browser. A campaign that was extended some time after it ended showed all of that time.

Cause: the duration ran from submission to the last end. Fix: an extension adds the pause to `idle_s`, which the duration leaves out.

The test is in `tests/service/web/test_staleness.py`. Cost: one more field in the control record and the status. Pauses before
extensions by 0.4.0 or earlier are not known, and still count.
