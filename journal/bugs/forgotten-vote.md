# An old disk could have forgotten a vote, so two leaders could share a term

Kind: loss. Status: fixed.

Found by the project's own journal. It was never shown.

Cause: Only the ends of logs were compared.

Fix: With all nodes in sight, all are stopped and take the log and term of any leader that wrote something. With one out of sight,
all first raise their terms beyond any that it can have. This is argued in [the redesign](../keeping-a-member-s-identity.md), and
was not shown on real nodes.

Test: `tests/service/node/test_decide.py`, that four of five raise their terms first.
