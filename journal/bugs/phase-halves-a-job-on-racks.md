# An earlier phase halves a job on racks of 72

Kind: wrong answer. Status: fixed.

Found in tests of answers, which read the code. With `pp: 8` on 1,152 GB200s, a phase of 1,080 ran the job on 576, so nearly half of its fabric was never tried.

Cause: Any size at which stages kept their places in a server came before any other. In a server of 72 such sizes are far apart.

Fix: Places in a host still come first. Places in a rack are worth at most an eighth of the replicas. That phase now uses 1,056 GPUs, and `rail-only` still routes it.

Test: `test_a_job_on_racks_keeps_nearly_its_share_of_a_phase` in `tests/campaign/test_variants.py`.

Cost: A wiring with a rail for each GPU of a rack may have no route in such a phase, since it could only run the smaller job.
A stored campaign keeps its saved scores and orders, and its new scores are of the larger job.
