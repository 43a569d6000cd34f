# An agent weighed every offer against every job

In [the timed runs](whole-job-with-bounds.md#4-the-timed-runs) the agents took up to 87 of the 1,000 cores, where an earlier commit's took 33.

The samples showed when: only during waves of re-checks, and then on every machine alike, at 0.5 to 0.8 of a core where 0.27 was usual. On one machine, with three agents of eight evaluators and eight real campaigns,
an agent took 0.12 to 0.26 of a core and its profile was flat. So the cost had to grow with something that three agents do not have, which is offers of pieces from many others.

Our first guesses were threads, and the blobs that pieces are given. Reading the diff gave a better one. A new rule kept pieces off a busy machine while a screen was overdue. It asked whether the machine was busy once for each
offer, and that question walked all jobs. An agent does this after every frame and every answer of an evaluator.

The scheduler of pieces already knew whether a core is idle, and now passes that in. It also weighs only each campaign's oldest offer, since the others of that campaign tie with it and lose. No choice changes.

One turn of a real worker with 64 jobs and an overdue screen, in microseconds:

| Offers | 1 | 16 | 64 | 256 |
| --- | --- | --- | --- | --- |
| Before | 148 | 720 | 2,861 | 16,060 |
| After the first alone | 71 | 131 | 210 | 481 |
| After both changes | 81 | 84 | 77 | 138 |
