# `reuse` said "0 of 22 results are reused" after an extension had saved them all

Kind: wrong answer. Status: fixed.

Found in a test. It also said that they had failed or no longer fitted, though no worker had been able to price them.

Cause: the sentence was written once, as the first phase ended, and counted such results as refused.

Fix: it gives their true reason. The notes also keep the sentence that holds once they are scored, and the status has that one when no reused or user's wiring is left out any longer.
That sentence counts them all. If the new quote then refuses one, say for its price, the count is too high by it.

Test: `priced_again_only_after_an_extension` in `tests/service/core/test_setbacks.py`.

Cost: the notes gain `reuse_in_full`.
