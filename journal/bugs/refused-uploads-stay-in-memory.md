# A server keeps every refused upload

Kind: broken promise. Status: fixed.

Found in tests of clients. Sixty evaluations of 20 MiB, refused one at a time on a quiet cluster, left a node 1,290 MiB larger 30 s later.

Cause: An error's traceback holds the frames that it passed, which hold the body and, through a local or a task, the error itself. Only the collector
frees such a cycle, and a server runs it every 20,000 objects, whatever their size.

Fix: The middleware that answers an error then drops its traceback, and those of its causes. That covers every route, where deleting locals would have
covered the two frames that were known. `traceback.clear_frames` looked like the tool, but it closes a suspended coroutine, and requests that share a
refresh share its error, so one request could have ended another.

Test: `test_a_refused_upload_is_freed_with_its_answer` in `tests/service/api/test_memory.py`, with the collector off.

No cost. The same uploads now leave 120 MiB, as accepted ones do.
