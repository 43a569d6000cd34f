# A settled pick costs 20% more than a wiring that the search has saved

Kind: wrong answer. Status: fixed.

Found in tests of advice, on 192 GPUs with eight stages and two micro-batches. Within a budget, the settled pick had a step of 65 ms. A saved wiring had 54 ms, but had screened at 75 ms.

Cause: The gap was learnt only from wirings that had screened well. And a pick was called settled however many challengers lay beyond the cap.

Fix: [Scouts](../scouts.md) sample the wirings that screen badly, and every likely challenger is re-checked. A question with any left is not settled.

Cost: 4 to 900 core-seconds a question at 16,384 GPUs, besides its finalists.

Test: `tests/report/test_question.py` has a family that screens too slowly, a part of one that does, and a question at its limit.
