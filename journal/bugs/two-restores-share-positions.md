# Two clusters that are restored at nearly the same time can share positions

Kind: wrong answer. Status: fixed.

Found by the project's own journal, and shown in testing. `after` with a position of one skipped 525 of the other's 866 results.

Cause: Only the clock's microseconds tell restores apart, and each commit uses one up.

Fix: A [cursor](../cursors.md) names its prefix by a digest, and is refused by the other cluster. Our clients use it.

For bare positions no fix is whole. A restored cluster jumps again as it first starts, which only moves the coincidence there. Two restores
know nothing of each other, so a random offset could make it rare but not impossible, and would give up that later restores have
higher positions.

Test: `tests/service/core/test_prefixes.py`.

Why no number will do: Two restores of one backup, at one reading of the clock, run the same program on the same input. Only chance can part them. With a random offset of up to
W microseconds, two clusters of n commits meet with a chance of 2n/W, but restores less than W apart are no longer in order. Giving each cluster every m-th number divides the chance of a clash by m, and
makes the span of time in which they can meet m times as long.

Since 0.7.0 such a bare position is [refused](bare-position-skips-results.md).
