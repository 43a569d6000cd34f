# A removed node's key works on open connections, and at a node that was away

Kind: security. Status: fixed for open connections, and a limit at a returning node that reaches no majority.

Found by the author of [the withdrawal of keys](node-key-never-withdrawn.md). A connection to etcd that was opened before `cluster remove` went on being answered.

Cause: etcd reads the list of withdrawn keys only at a handshake. And a node brought its list up to date only once it served.

Fix: When its list grows, a supervisor ends every connection that its member has accepted. It takes duplicates of the sockets with `pidfd_getfd`, and shuts them down.
Where the kernel lacks or forbids that call, it restarts the member. It also ends its own calls from that key, such as a watch of its mark. A node reports a key as withdrawn only once its member's connections have ended.
A returning node reads the withdrawn keys from two voters as soon as it finds a majority, before it fetches or starts its member.

A returning node takes the key until it reaches a majority. Its disk and all that it can reach are just as if nothing had been removed, so no fix exists. The guarantees state that among the [ways to lose a result](../../docs/guarantees.md#every-way-to-lose-a-result).

| Idea, none built | Why not |
| --- | --- |
| Take one peer's word | The node cannot tell a removed peer from a sound one. A false word would shut the sound nodes out for good. |
| Refuse all nodes' keys until a majority answers | After an outage no majority could form. |
| Always restart the members in turn | Each removal would cost an election, and saving would stop while another node is down. |

Cost: Sound callers' connections end too, once for each removal, and their calls are made again. Without `pidfd_getfd` all members restart at once, and saving waits for that.

Test: `tests/service/node/test_withdrawn_keys.py`, with an expected failure for the limit.
