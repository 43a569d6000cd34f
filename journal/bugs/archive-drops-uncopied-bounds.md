# Archiving dropped bounds that a script had not copied

Kind: loss. Status: fixed.

Found by reading the code. The default stream leaves bounds out. If the log's last result is a screen or a fine score, that stream ends on the
whole log's position and cursor, so a script that archived from it passed the check and lost most of the campaign. A copy of `stage=fine` could pass in every release.

Cause: A position or a cursor says how far the caller read, but not which stages it kept.

Fix: The request also gives `results`, the number in the copy, which must be the log's. One without it gets 422 and the two steps to take.
It is not 409, since scripts answer that by downloading again, and would never stop.

Not chosen: marking the cursors of partial streams. A caller can resume with `stage=all` from such a cursor, or take one from the status, and bare positions would have had to go.
Asking for the count only where there are bounds would have left the case of `stage=fine`.

Test: `tests/service/core/test_closing.py` and `tests/service/api/test_api.py`.

Cost: A script of 0.5.0 must change. The exception for final results, and the summary's field that served it, are gone.
