# Requests that came together gave a team more than 100 viewers' tokens

Kind: a broken promise. Status: fixed.

Found by a model acting as a tester of 0.8.0. A team with 99 sent 30 requests at once, and ended with 106.

**Cause.** The tokens were counted before the ratchet was read, so its guard did not cover the count.

**Fix.** They are counted between that read and the commit. A request that finds no room first looks whether its own repeat took the last place.

**Test.** `test_requests_that_come_together_keep_the_limit_on_viewers` in `tests/service/api/test_revoking.py`.

**Cost.** A server's requests for viewers' tokens now count in turn.
