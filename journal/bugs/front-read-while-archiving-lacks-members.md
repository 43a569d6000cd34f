# A front that was read while its campaign was archived lacked members

Kind: wrong answer. Status: fixed.

Found by the fault tests on real processes, where three clusters of one run each broke `exact_fronts` once. The run before had passed on the same code. No release has the bug: it came with fronts at their orders' costs.

Cause: An order can bring a beaten result back, so such a front is taken from the whole log. If the log went between the view's refresh and that read, the view fell back on the results that its own tally kept. Those are the front by price. Only the archive's tally keeps the ones that came back. The front of a past prefix fell back in the same way, and so did the contenders, from which a pick is made.

Wrong guess: The three failures lay within six seconds of each other, which suggested a stall of the machine or the clients' merging of `after` answers. Each was in fact next to the archiving of its own campaign.

Fix: The view refreshes, and so takes the archive's tally. That answers if it has the same results and orders. Otherwise the newest front is read again, and a past one is refused as archived.

Test: `tests/service/core/test_picks_while_archiving.py` archives under a view that has read the log, and fails without the fix. So do its tests of the contenders and of the second reading of a grown front.

Cost: One more refresh when a front is first worked out from an archive.

The same run broke `settled` in the history checker. A settling stream ended with "there is no campaign" as its campaign was deleted, which is the right answer. The checker now accepts those words, only if a deletion had been sent.
