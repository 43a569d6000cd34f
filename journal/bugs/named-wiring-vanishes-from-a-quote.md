# A named wiring stopped being the user's in a new quote, and the next quote dropped it without a word

Kind: wrong answer. Status: fixed.

Found in tests of the operator's tools. A searched wiring was named at the fine stage. A quote with other weights kept only its screen, and no `marked` list had it. A third quote's limit left it out, and `reuse` said nothing.
The same followed a quote that could reuse no score, and found the wiring again. A wiring that was named at the final stage was marked at no other.

Cause: being a user's was recorded for each stage of a wiring, and only at the stage that was asked for. A name counted for nothing.

Fix:

- A new quote says so of any named wiring that it leaves out, whoever saved it, and even if that was only a bound.
- It re-checks the named wirings as the user's as soon as it has reused the results.
- When a campaign stops, its owner marks each named wiring's fine result, or else its screen, if another source saved it.
- Naming a final result marks the fine one too.

We did not mark every stage. The next quote would save the screen as the user's, and the report for vendors would then no longer see that the search had found that wiring.
A wiring that a search finds again is marked only when that search stops.

Tests: the last three in `tests/service/core/test_own_in_a_new_quote.py`.

Cost: two more reads of the names when a campaign ends, and a commit for each mark.
