# On racks, `rail-only` names two builds

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. `check` and `evaluate` each judged the one that had no route.

Cause: The builds with four rails and with one for each GPU had one name. Fix: The second ends with `:per-gpu`. Builds of
`multi-plane`, `zcube` and `bcube` that shared a name have endings too.

The test is in `tests/cli/test_names.py`. Cost: On racks, `rail-only` can mean another wiring than before.
