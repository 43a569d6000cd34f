# An archived campaign knew a settled question only by its spelling

Kind: misleading status. Status: fixed.

Found in tests of the fix for [archived standings](archived-campaign-stays-provisional.md). The client settled `min_resilience=0.5`. After archiving, `shortlist --min-resilience 0.5` was provisional.

Cause: Questions were compared as text, and the client sends `5e-1`.

Fix: They are compared by their limits, and by whether each is typed as tables show it, since such a figure also admits what rounds to it.

Test: `test_a_settled_question_may_be_typed_another_way` in `tests/cli/test_every_source.py`.

Cost: None.
