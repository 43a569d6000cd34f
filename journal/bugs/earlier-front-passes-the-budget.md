# A new quote passed a budget that held its textbook builds

Kind: broken promise. Status: fixed.

Found in tests of the search's endings. `run --from` a run of 0.4.0, with `--evaluations 60`, saved 114 screens.

Cause: No score of an earlier simulator is reused, so the earlier front is screened first. It took the whole budget, and the builds were then owed past it.

Fix: The builds keep their places. Members that do not fit beside them wait for an extension.

Test: `tests/search/test_explorer.py`.

Cost: A small budget scores fewer of the earlier front's members.
