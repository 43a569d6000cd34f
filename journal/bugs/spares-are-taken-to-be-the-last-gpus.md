# A list could lack cables of the job's GPUs, and had to have those of its spares

Kind: wrong answer. Status: fixed.

Found by work that compared the reader with 0.4.0's. A job of 512 GPUs uses the first 64 of each of eight racks of 72. A list that had lost
the rows of gpu512 to gpu567, on which it runs, was scored. One that left out the last 8 of each rack was refused, though 0.4.0 read it.

Cause: the [check of uncabled GPUs](job-runs-on-uncabled-gpus.md) took rank r to be on GPU r, which `align_groups` changes.

Fix: it asks `gpus_used_per_server`, as the placement does, for every workload.

Test: the files in `tests/importing/corpus/asides.py`.

Cost: none.
