# A full database would have taken every server out of the chart's Service

Kind: a hang. Status: fixed before it was released.

Found by a model that tried the fixes on PostgreSQL. `/readyz` now gives 503 while the database takes no commits, and the chart routed by it. With full tables all servers were unready at once, in up to 30 of 30 probes, so the deletions that make room would have had no way in. No Kubernetes ran, so that effect is inferred.

Fix: the chart routes by `/healthz`, as the manual already advised for nodes. The chart's test in `tests/cli/test_database.py` holds it to that.
