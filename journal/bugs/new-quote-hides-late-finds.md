# A new quote of a campaign that was still moving said `settled`

Kind: wrong answer. Status: fixed.

Found in tests of the search's endings. `256-hashed` was `moving` at 25,000 evaluations. A quote at the same prices, with 10,000 more, said
`settled`, though it matched only 97.6% of the front that it made together with a second seed. The same log, read as one campaign, was `moving`.

Cause: Every reused result was part of every earlier front. So the "first quarter" was 27,500 of 35,000 results, and the earlier campaign's late finds were early.

Fix: An earlier front takes reused results only up to its share of the whole log. They come in about their earlier order. The quote's own finds are still judged by its own screens.

Test: `tests/search/test_coverage.py`.

Cost: A quote of a campaign that had not settled takes about as long to settle as an extension would.
