# Connections that send nothing are kept until a server can take no other caller

Kind: security. Status: fixed.

Found in tests of clients. After 4,196 of them, at a server that could open 4,096 files, a valid request got no answer in 94 s.

The cause: nothing ever closed them. The fix, in `service/system/callers.py`: when files run short, the oldest connection that has shown no valid
token gives way, and then those of a team that has over half. A time limit alone would only have set the rate that it takes. Callers can use three
quarters of the files, where they could use all.

The test is in `tests/service/api/test_exhaustion.py`.
