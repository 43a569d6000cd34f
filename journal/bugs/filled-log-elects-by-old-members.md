# A node that took a peer's log could be elected by the members of long ago

Kind: loss. Status: fixed.

Found in tests of nodes, on real nodes, and never released. A node was away while the cluster grew from three to five. It came back in an outage, took
[the entries that it lacked](needed-copy-confirms-the-leader-s-damage.md), and was killed. Three others saved more, and were killed too. Started beside one of the first three,
it led with two votes of five, in a term that had had another leader, and committed other entries at saved positions. In that run the longer logs won in the end.

Cause: The entries were added, but the log did not note them as committed. A member counts votes by the changes of members that it has applied. Raft keeps it
at most one change behind its log, and this one was four behind.

Fix: The log notes what is committed before each change of members, and at the end. That record also holds the member's vote, which is kept.

Test: `tests/service/node/test_log_gap.py` and `test_log_gap_model.py`. On real nodes, the same steps (`python -m validation.filled_logs grown`) then elected nobody until a third node was started.
