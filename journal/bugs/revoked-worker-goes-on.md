# A revoked worker goes on for up to 10 s, or for as long as the store does not answer

Kind: security. Status: fixed.

Found by reading the project's own docs and journal. Each connection looked at its token every 10 s, and a look that failed counted as a pass.

The fix is in [requests-once.md](../requests-once.md). Revoking a worker's token takes 3 s, each server reads the store twice a second more, and after
an outage a worker has to repeat its submissions.

The test is in `tests/service/api/test_revoking.py`.
