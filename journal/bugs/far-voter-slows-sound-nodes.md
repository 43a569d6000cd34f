# One far node makes the sound nodes as slow as itself

Kind: broken promise. Status: fixed.

Found in tests of the comparison of stores, with a proxy that held all traffic to one node of three for 0.45 s each way.
That cost nothing until the other follower paused once for 3 s. From then on, requests to the leader's node took up to 3.3 s,
for the 30 s that were watched. Release 0.4.0 took 0.05 s at most.

The voter that last confirmed an answer was asked first, and the wait before asking another followed its own slowness. So it
was never late. Stopping and resuming a member in turns did not show it, since that member is quick whenever it runs.

A voter that takes twice as long as the member in use goes last. That member waits for a majority, so a quicker voter exists.
The same run then took 0.44 s at most. It costs one late call if the voter that moves up has just fallen silent.

The test is in `tests/store/test_slow_voters.py`.
