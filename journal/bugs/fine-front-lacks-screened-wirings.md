# The fine front lacks wirings that were screened but never re-checked

Kind: wrong answer. Status: open.

Found by the project's own journal: [ties](../recheck-policy.md#ties-with-a-cheaper-wiring), and wirings [beyond the band](../recheck-waves.md#what-is-left).

Cause: Any wiring that tied on the screen with a cheaper one was left out, however unlike they were. And a wiring is re-checked only if a guess from its like says that it may matter.

Fix, for ties: A tie is left out only if the cheaper wiring has the same tiers, so that only idle side links tell them apart.

Open: A lone wiring that the screen underrates by more than any of its like is never re-checked. Only re-checking every wiring rules that out. We began to
score all 8,000 wirings of a 256-GPU search at both stages, to tune the band against the whole truth. At 0.3 s each, we stopped after 500, too few to tune on.

Test: `tests/search/test_recheck.py` has one for ties, and one that is expected to fail.

Cost: A few more re-checks.
