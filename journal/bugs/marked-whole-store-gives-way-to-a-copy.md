# The only whole store is given up for a leader's damage and its copy

Kind: loss. Status: fixed.

Found when `test_such_a_copy_never_outvotes_the_whole_store` failed now and then on a busy machine. One node had taken the damaged leader's copy after `cluster trust`.
The third, which had the whole store, came back from a reboot, gave that store up, and fetched the damage from the other two. Both marks were then cleared.

Cause: A node that fetches beside an unchecked copy is marked as a copy itself, though it keeps its own values. A marked store was given up at any dispute.
Two stores were marked here, and whichever compared first was given up. That was mostly the real copy, which had a head start.

Fix: A marked store that alone holds its version of a page is given up only if unmarked stores outvote it. One whose version another node holds is given up as before.

Cost: A marked store that is damaged in a way of its own stays, marked, until two unmarked stores answer.

Test: `test_the_whole_store_is_kept_though_it_is_marked_too_and_compares_first`, in `tests/service/node/test_leaders_copies.py`.
