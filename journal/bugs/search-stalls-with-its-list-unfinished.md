# A search stalls with plain wirings still on its list

Kind: broken promise. Status: fixed.

Found in tests of the search, which saw it in process, and saw no buildable wiring missed that way.

Cause: The list had only a share of the proposals, and a long run of fruitless ones ended the search wherever the list stood.

Fix: After such a hunt the rest of the list is proposed, and only then has the search stalled.

Test: `tests/search/test_stalled.py`.

Cost: A stalling search tries the rest of its list. With `evaluations: 1` and nothing buildable it still takes minutes to stall, since only one task may be out at a time.
On 64 GPUs and a busy machine that was 12 minutes. More tasks at once could pass the budget.
The status names the broken limit after the first 100.
