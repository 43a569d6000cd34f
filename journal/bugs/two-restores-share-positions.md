# Two clusters that are restored at nearly the same time can share positions

Kind: wrong answer. Status: open.

Found by the project's own journal, and shown by a tester. `after` with a position of one skipped 525 of the other's 866 results.

Cause: Only the clock's microseconds tell restores apart, and each commit uses one up.

Fix: None that is whole. A restored cluster jumps again as it first starts, which only moves the coincidence there. Two restores
know nothing of each other, so a random offset could make it rare but not impossible, and would give up that later restores have
higher positions. The cure is for a position to name its cluster, which changes the API.

Test: `tests/service/node/test_restores.py`, expected to fail.

Why no number will do: Two restores of one backup, at one reading of the clock, run the same program on the same input. Only chance can part them. With a random offset of up to
W microseconds, two clusters of n commits meet with a chance of 2n/W, but restores less than W apart are no longer in order. Giving each cluster every m-th number divides the chance of a clash by m, and
makes the span of time in which they can meet m times as long.
