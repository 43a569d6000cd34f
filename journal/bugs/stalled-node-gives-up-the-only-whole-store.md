# A node that had stalled gives up the only whole store for a leader's damage and its copy

Kind: loss. Status: fixed.

Found in tests of the operators' fixes, on three real nodes during an upgrade. The leader ran 0.4.0, and had one bit of a key changed. A far-behind node took its copy while the third was down.
The third came back with the whole store, and its etcd was paused for 60 s. It then fetched everything from the other two. All three held the damage, and a backup exited with 0.
If the pause ended after 20 s, the third kept its store.

Cause: A member that does not catch up fetched into an empty draft, so its own store had no say against two that count as one.

Fix: Beside a node that holds an unchecked copy, it fetches into a copy of its own store, and so keeps its own values in a tie.

Cost: Damage that only a wholly new store cures is not cured while such a copy is in sight.

Test: `tests/service/node/test_stalled_witness.py`.
