# With etcd 3.5 or 3.6, a sound store's place is set back too far

Kind: loss. Status: fixed.

Found in tests of nodes' recovery, by reading etcd's source. It came with [the check of a store's place](changed-place-is-copied-to-a-lagging-node.md), and was in no release.
From 3.5 on, etcd notes its place at every entry. So a sound place can lie past a write that did nothing, because its guard failed or the store was full. The check set it back before that write,
and etcd applied all later entries again. Two kinds of entry do not bear that:

- **A change of members.** 3.6 finds that its store already has the change, and keeps it from Raft. That member then counts other voters than its peers do. This is from the source of 3.6.14, and was not run.
- **The clearing of an alarm.** The store no longer has the alarm, so it takes the writes that it had refused, and the other members do not.

Either needs the member to stop before the next write succeeds. In a full store none does, and nodes can be changed meanwhile.

Cause: The check took any write after the store's last revision for one that had yet to be applied.

Fix: A place is never set back past one of those entries.

Cost: A changed bit that moves the place ahead past such an entry is put right only as far as that entry.

Test: `test_a_sound_place_is_not_set_back_past_what_cannot_be_applied_twice`, in `tests/service/node/test_places.py`.
