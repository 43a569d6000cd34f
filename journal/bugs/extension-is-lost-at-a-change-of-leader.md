# A confirmed `extend --by` added nothing if the leader changed while another landed

Kind: broken promise. Status: fixed.

Found in tests of [the fix for extensions at once](concurrent-extensions-add-once.md). Nine callers extended one campaign on three real nodes, while the leader's etcd was paused for 4 s.
Of 1,081 confirmed extensions, 23 added nothing, with idempotency keys and without. With no pause, all 89 added.

Cause: a commit that gets no answer is sent again, and if that is refused, its first write shows whether it landed. That was the control record, and another request for the same amount writes the same one.
A request with no key could also add twice, if its commit had landed and another had replaced the record. Only the test showed that.

Fix: the receipt is the first write, for cancels and totals too. A server gives a request for an amount a key, if it has none. Over eight more pauses, all 798 added.

Test: `test_an_extension_adds_once_if_another_lands_while_its_commit_is_unanswered` in `tests/service/core/test_search_limits.py`.

Cost: such a request now stores a receipt, and makes two more reads.
