# Resuming a campaign multiplied its limits, and the largest could not be given more time

Kind: broken promises. Status: fixed.

Found by models that tested 0.8.0's clients and limits, as three bugs:

- A campaign of 40 evaluations that had raised its own budget to 10,000 was cancelled and resumed. Its core-hours became 250 times as many.
- An `until: settled` campaign that was extended `--to` the number screened, in order to finish it, raised its budget again and searched on.
- A timed campaign with a budget of a million could never be extended, though it had spent 950.

Cause: the limits were derived from the budget, less the part that the search had added. A user's extension forgot that part, the cap on the budget capped the limits too, and nothing recorded that a user wanted to stop.

Fix: the control record has the limits' own multiple, which only `extension.extended` changes. It grows in the proportion by which the user's request passes the largest budget so far. A request to double is always taken, and past a million it raises only the limits. A lower budget, or a cancelled campaign's resumption with nothing left to spend, stops the search's own extensions until the user next raises it.

| Rule for the multiple | What goes wrong |
| --- | --- |
| Add the user's evaluations to the stated ones | Doubling 10,000 that began as 40 gives 251 times the limits |
| Scale by the new budget over the last | Finishing early cuts the time for the re-checks. If it may never fall, lowering and raising again adds time for nothing. |
| Scale by the new budget over the largest | Kept |

Those were worked out, and only the last was run. Records of 0.8.0 have no multiple, and keep the derived one.

Tests: `tests/service/core/test_extensions.py`, whose first holds random cancels and extensions against a model. An older test had relied on the bug: it added one evaluation to get minutes more. It now doubles the budget.
