# A server that cannot read keeps its partition

Kind: wait. Status: fixed, but the stall that led to it is unexplained.

A server's heartbeat never waited for its round of reads. If its reads hung or failed while its commits worked, it went on beating, so nobody took its partitions, and campaigns with a lane there stopped saving. Nothing was lost.
A second reading showed that in the simulation. No real fault is known to do it, since a heartbeat then needs a quorum's marks, as a read does.

They were looking for the cause of one stall on a badly starved cluster of three nodes, where a campaign stopped saving for up to four minutes. Its logs were lost, a second run was sound, and **that cause is still unknown.**

Fix: a server stops beating 30 s after its last round's read, and begins again with the next. Where every read is slower than that, each server still beats between any two rounds of the others, so nothing moves.

Tests: `tests/service/core/test_unfit_owners.py` has both cases.

Cost: none.
