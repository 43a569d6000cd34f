# No result is saved while reads of the store take 3 s

Kind: hang. Status: fixed.

Found in tests of the new recovery, in unreleased code. With every sync held for 0.2 s on a loaded machine, the fault `slow_disks` saved 1 to 7 results a second where 0.4.0 saved 25. It broke
`resumes` in two runs.

Cause: A server takes a worker's results only within 3 s of asking the store about its token, and dropped them otherwise. A look that takes 2 s left it open two fifths of the time, and one of 3 s never.
[Two copies](../two-copies.md) had made reads that slow.

Fix: Such messages wait, up to 256 for each worker, and are judged by the time at which they came. So revoking still shuts out all that is sent after it returns. The same run then saved 25 a second.

The first guess was the queue of reads, and it was a lesser cause. One slow listing of the members made a server read one call at a time, and a read was refused after 2.5 s even if the one before it
took longer. Now a listing counts as slow only beside other calls, and on slow disks a read waits out its turn. Side by side, that cut such refusals from 159 to 37. More readers, fewer readers and leaving
out the comparison of stores changed nothing.

Cost: A result that came before revoking returned can land later than it could before. Reads on slow disks are still about twice as slow as in 0.4.0.

Test: `tests/service/api/test_revoking.py` and `tests/store/test_overload.py`.
