# JSON did not say that a pick was provisional

Kind: misleading status. Status: fixed.

Noted in tests of advice. With no workers, `export recommended --json` wrote a provisional pick's bill and exited with 0. Only standard error said so.

Cause: The warning was a note for people, and no command's JSON had a field for it.

Fix: Each finalist has `settled`. So has the JSON of `evaluate`, `explain`, `compare`, `export` and `score` for a wiring that is named by its role.

Test: `test_json_says_when_a_pick_is_provisional` in `tests/cli/test_agreement.py`.

Cost: One new field.
