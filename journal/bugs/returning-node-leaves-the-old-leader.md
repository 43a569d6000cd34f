# A node that was far behind fetches again and again if the leader answers it first

Kind: hang. Status: fixed.

Found when `test_a_node_that_was_long_away_fetches_only_what_changed_and_is_the_same_member` failed once on a busy machine. The node had fetched all that it lacked, and
the leader sent its whole copy all the same. The term had not changed. With the other follower's reports delayed by 0.4 s, the node fetched and refused eight copies in a row, after which it takes one.

Cause: A leader goes by where it last saw a member's log, so a node that returns has the lead handed over. It chose the heir among the reports of its last survey.
But a survey ends at the first confirmation. If only the leader had answered by then, there was no heir, and nothing was done or logged. A call that failed was dropped in the same way.

Fix: It asks all the voters and tries again, five times at most, until the lead is handed over or the term has risen. If it gives up, it logs why.

Wrong guess: that the leader's log had outrun the start. Only 26 entries were written meanwhile.

Cost: A node that cannot have the lead handed over starts later, by the time of those tries.

Test: `tests/service/node/test_changing_leaders.py`.
