# The SimAI export misses two settings

Kind: wrong answer. Status: fixed.

Found by running SimAI a57d765c. The note said that it has no relay, but `rail-only` finishes a ring all-reduce with `AS_PXN_ENABLE=1`, and aborts without.
A switch with 128 links of 800G needs 37 MiB of headroom, more than the stock buffer of 32 MiB, and SimAI's unsigned rest wrapped round to 4.29 GB. No note said so.

Cause: The notes were written from its topology format, and not from a run.

Fix: They name `AS_PXN_ENABLE=1`, which relays rings but not all-to-alls, and give a `BUFFER_SIZE` when a switch's headroom would fill the buffer. The effect of the wrapped buffer on times was not measured.

Test: the two tests of SimAI in `tests/report/test_site_names.py`.
