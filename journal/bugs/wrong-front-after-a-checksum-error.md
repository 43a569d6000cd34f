# After a checksum error, a server serves a wrong front

Kind: wrong answer. Status: fixed.

Found in tests of clients' histories. A server met one damaged batch, then read from a sound member, and gave 14 of a front's 17 members.

`Cursor._read` moved each lane on as it went, and kept the batches only at the end. An error in a later lane lost those of the earlier ones.

It checks every lane before it changes anything.

The test is in `tests/service/core/test_damage.py`. Nothing else was tried, and the fix costs nothing.
