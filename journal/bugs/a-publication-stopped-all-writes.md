# Publishing the database stopped every write, while `/readyz` stayed 200

Kind: a hang. Status: fixed.

Found by a model acting as a tester of 0.8.0. After `CREATE PUBLICATION … FOR ALL TABLES`, a campaign saved nothing, and the server opened 8 connections a second.

**Cause.** `head` had no primary key, and PostgreSQL refuses to update a published table that has no replica identity. Readiness was a read.

**Fix.** Every table has a replica identity, in format 2 of the schema. A server is ready only if an empty commit passes, and its last commit that put anything was taken.

**Tests.** `test_a_publication_of_all_tables_stops_nothing` and the two after it in `tests/store/test_postgres.py`. `tests/cli/test_old_databases.py` upgrades a published database of 0.8.0.

**Cost.** A change of schema, which 0.8.0 refuses. A load balancer that goes by `/readyz` sends no reads to servers whose primary is read-only.
