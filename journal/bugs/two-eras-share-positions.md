# Two histories that go on from one disk share positions

Kind: wrong answer. Status: fixed in 0.8.0, where [only cursors resume a read](../only-cursors.md). Two histories can still share bare positions if a clock repeats itself, which the last case of `test_histories_that_go_on_from_one_disk_share_no_position` is expected to fail on. The rest of this page is about earlier releases.

A lead from testing, shown on the numbering alone. After `trust` or a lone node's reboot, positions count on from the clock. A clock that was never set was taken for the start of 2024, so every such history had the same positions.
Each reboot also added four years' worth, and the 72nd passed the largest integer that JavaScript holds exactly.

Cause: Only the clock told the histories apart.

Fix: If the clock is before 2024, or behind the positions already reached, the jump goes on from those by a random distance of up to 2^41. Two histories of a million commits then overlap about once in a million.

Still open: A clock that seems right, and shows nearly the same time as each history begins. For a million commits that is within a second. It also takes a wrong `trust` or a lone disk that went back. Cursors stay exact.
A random distance for every jump was rejected: with sound clocks, positions now never overlap, and those of the lost history are always below the jump and so refused.

No exact fix is possible. Two starts from one disk at one time differ in nothing but chance, and any two random jumps may meet. These were weighed, by arithmetic alone:

| Design | Why not |
| --- | --- |
| A random place within a slot of the clock | 2^53 positions give slots of 10 s for a century only 29 million each. Two histories of a million commits would still meet once in 15. |
| Up to 2^41 at random, for every jump | They would meet once in a million, but with sound clocks too. And a lone node would pass 2^53 after some 8,000 reboots, which a container that keeps restarting reaches in days. |
| Refuse every bare position after any jump, as after a restore | That is exact, but would break programs on every lone node that was ever rebooted. |

Cost: None.

Test: `tests/service/api/test_fronts.py`.
