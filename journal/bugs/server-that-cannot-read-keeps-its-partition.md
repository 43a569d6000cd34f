# A server that cannot read keeps its partition

Kind: wait. Status: open.

A server's heartbeat never waits for its round of reads. If its reads hang or fail while its commits work, it goes on beating, so nobody takes its partitions, and campaigns with a lane there stop saving. Nothing is lost.
A second reading showed that in the simulation. No real fault is known to do it, since a heartbeat then needs a quorum's marks, as a read does.

They were looking for the cause of one stall on a badly starved cluster of three nodes, where a campaign stopped saving for up to four minutes. Its logs were lost, a second run was sound, and **that cause is still unknown.**

Next: stop beating once no round's read has been answered for half a minute. That must first be tried on a store whose every read is that slow.
