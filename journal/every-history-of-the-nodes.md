# Old disks, after every history of changing the nodes

## The problem

Five nodes allow for two old disks. A review of 0.7.0 found two that served alone. A dead node of three was removed, as `replace` does first, and the cluster grew to five.
Power failed, and two folders went back to when they had been the only voters. Started before the other three, they served without 20 of 60 saved writes, and acknowledged a new one.
The model had passed, since it took one change of members at a time, and one bad disk.

## Where a loss can come from

While any voter of the newest log is out of sight, every unproven disk counts as bad, so any number of old disks is safe. A loss therefore needs *all* voters of an earlier day in sight,
and a majority of those rolled back. With two bad disks, that day had at most three voters.

| Voters then | What kept them from going on | Found by |
| --- | --- | --- |
| One | The operator's folder names the later nodes. It was not read by a node with a seed, did not name nodes that were being replaced, and was not consulted if the log's last entry left the count at one or two. | Reading, and the new model for the last |
| One, on a machine of its own | It gets no peers. But `remove` counted a replaced node that was about to go, so a lone voter could be left with peers already planned. | Reading |
| Two | Nothing | The review |
| Three | The third knows of the growth, since a fifth vote waits for that. But several replacements at once could leave seven voters, of which three are a minority. | Reading, confirmed by the model |

## The options for two voters

| Option | Result |
| --- | --- |
| Refuse `add` at three nodes, and grow by a restore | Sound for new clusters, but growth stops the service, and clusters that have grown keep the bug. Not built. |
| Never have two voters: add before removing | `remove` on three and growth from one still pass through two, and so has every cluster that ever replaced a dead node. Not built. |
| Two unproven voters always wait for `trust` | The review's patch. It passes its test. But an outage during a replacement then needs an operator, and the fault `change_under_faults` is just that on three nodes. |
| **They wait, unless a node that was added to them is in sight and knows of no further one** | Chosen. Had the cluster grown to five, that node would be a sound voter that knows of it, or a third bad disk. |

A first version took any third node as the witness. A new node of today's five, which has yet to fetch, would then have vouched for the old pair. Its folder names today's nodes, so it now counts only if all of those are in sight.

Growth stays online. The new wait is an outage of both voters between a removal and the start of the next node. Before the removal the same outage waited too, for the dead node.
A seventh vote now waits until a replaced node has gone, which its successor sees to within a second.

## The model

`tests/service/node/memberships.py` takes any two entries as the last that the nodes in sight have, and follows every history from there, with the real rule for promotions.
It keeps only what matters of a history, so the search ends. It then runs `decide` on every mix of old, empty, stale, proven and removed nodes, with a minority of the last voters bad.

| Voters at first | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.7.0's rules | A loss | A loss | A loss | A loss | None | None |
| Today's | None | None | None | None | None | None |

The tests run one to four, and plant four mistakes. Five and six take 5 s each of a busy core.
A first version merged histories that differed in who knew of the growth, never reached seven voters, and so passed three. It was caught only because the loss had been reasoned out before.

The older model required two rebooted voters to go on by themselves. It now gives them the operator's word, in that state alone, and still requires that they then go on and lose nothing.

## What stays

A removed node and two old disks are three bad disks of five, and [still go on as three](bugs/removed-node-revives-old-members.md). A node that has yet to vote adds nothing to the number of bad disks that are allowed.

Tests: `tests/service/node/test_earlier_members.py`, on real nodes, and `test_decide.py`.
