# A damaged campaign's counts go back

Kind: broken promise. Status: fixed.

In a [recorded run](../checks-of-0.8.0.md#real-workers-on-five-nodes-after-the-work-on-speed), a campaign that had failed as damaged showed 17,166 spent and then 16,486, which breaks `fresh_reads`.

A status took such a campaign's counts from its breeder's last notes, since its log may be unreadable. But a campaign also fails so when its owners keep crashing on a sound log, and the notes lag behind that.

A status now reads the log first, and falls back on the notes only if that fails. The list of campaigns still goes by the notes. The test is in `tests/service/core/test_half_written_segment.py`, and showed 433 after 504 without the fix.
