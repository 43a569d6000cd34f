# A list that was scored without counts kept the search's best wiring from the pick

Kind: wrong answer. Status: fixed.

Found in tests of clients. A list was scored before the search had reached its wiring. The settled pick then cost 8 to 12% more than if the list came later, or never.

Cause: A result keeps its first design. The search's genome counted as a duplicate, and nothing recorded that the search had the wiring too. A list's re-check of a
wiring that the search had only screened did the same.

Fix: A proposal's note has `searched`. The breeder sets it when a genome leads to an unchecked list's key, and a server when the wiring's first result is a genome's.
Such a wiring can be recommended, and is named without the proposal.

Test: `tests/cli/test_searched_lists.py` and `tests/service/core/test_searched_proposals.py`.

Cost: A new field of proposals, and up to two look-ups for a list without counts. Campaigns that ended before 0.7.0 have no such notes.
