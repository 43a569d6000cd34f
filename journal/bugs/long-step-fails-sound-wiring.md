# One step of over 60 s gets a sound wiring saved as failed

Kind: wrong answer. Status: fixed.

Found by the project's own journal. It happened once on a real cluster, in a canonical labelling.

Cause: The limit on an undivided step led to a saved `failed`.

Fix: The task is [handed back](../handing-tasks-back.md) and goes to another worker. If it takes too long everywhere it
is left out, named in the status, and not saved. It still gets no score: nothing can tell such a step from one that
never ends. A new quote from a campaign of an older simulator scores that campaign's `failed` results afresh.

Test: `tests/service/pool/test_limits.py` and `tests/service/core/test_pieces.py`.

Cost: Such a wiring holds its campaign for 180 s, where it was 75 s.
