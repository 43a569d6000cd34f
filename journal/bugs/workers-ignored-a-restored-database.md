# Workers ignored a database that had gone back

Kind: a hang. Status: fixed.

Found by a model acting as a tester of 0.8.0. After a restore from `pg_dump`, with the servers restarted one at a time, a running worker took no new campaign.

**Cause.** A worker takes only routes of a later revision, until it has lost every server at once. On PostgreSQL the revision fell. On nodes it jumps ahead.

**Fix.** Each new era jumps ahead to the microseconds since 2020, as nodes do. Sending the era with the routes was the other option, but eras have no order after a fork, and positions would still have been used twice.

**Test.** `test_a_store_that_has_seen_lost_commits_answers_nothing_more` in `tests/store/test_postgres.py`.

**Cost.** Positions have 15 digits after the primary's first restart. If the new primary's clock is behind the time at which the lost era began, workers wait as before, but no answer rests on the clock.
