# `evaluate` called a list's counts unchecked after they were checked

Kind: wrong answer. Status: fixed.

Noted in testing. A list was scored, and then scored again with its counts. `evaluate ID KEY` still marked it, while `explain` and `front` did not.

Cause: A result keeps its first list. A later check is in the proposal's note, which `evaluate` did not read.

Fix: For a saved wiring it reads the proposals.

Test: `tests/cli/test_unchecked_counts.py`.

Cost: One more request.
