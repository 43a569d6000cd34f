# The guarantees said that a write which gets 503 is not saved

Kind: broken promise. Status: fixed.

Found by a check of the record of requests. Of 8 writes that were under way when the majority was lost, 6 got 503 and landed later. None
that was sent after the loss did.

No server can prevent that or know of it. `docs/api.md` said so, and `docs/guarantees.md` did not. Both now say that the outcome is unknown, and how
to repeat a request safely. No code changed for this.

`tests/service/core/test_late_writes.py` lands such commits late.
