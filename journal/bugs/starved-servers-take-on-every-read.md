# A starved server takes on every read, and then answers few in time

Kind: broken promise. Status: open.

Found by the author of [the fix for starved servers](starved-servers-time-out.md). With twelve busy loops on a cluster's one core, each server had under a twentieth of it, and got ten reads a second.
One of them answered only three reads in a minute within their callers' 15 s, and failed its health checks for about 100 s. It recovered by itself, and nothing was lost.

Cause: a server limits the memory of the reads under way, but not their number. Each caller that gives up also costs it a new TLS handshake.

Refusing new reads with 503 was tried, while eight were 4 s old and eight younger ones were under way. Beside eight busy loops, the cluster then answered 2 to 5 reads a second, where it had answered 6 to 10, and no sooner.
So that was left out. With it, the fault run passed 4 of 4 times beside four or eight loops, and 1 of 5 beside twelve. Three of those failures were at the start, while stray processes shared the core.

Test: `tests/service/api/test_admission.py`, which is expected to fail.
