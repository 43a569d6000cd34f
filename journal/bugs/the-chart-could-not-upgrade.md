# The chart could not upgrade

Kind: a hang. Status: fixed, but no Kubernetes has run it.

Suspected by a model acting as a tester of 0.8.0, from reading.

**Cause.** A StatefulSet replaces one pod, and waits until that is ready. A server of a new release does not serve beside old ones, so the update would never go on.

**Fix.** The StatefulSet's name follows the image, so Helm deletes the old servers as it creates the new. Those wait until no server of 0.8.0 uses the database, and then upgrade the schema. `OnDelete` would have needed a step by hand, and a hook the right to delete pods.

**Tests.** `test_the_chart_s_commands_run` in `tests/cli/test_database.py` renders two images. `tests/cli/test_old_databases.py` starts new servers beside an old one's connection.

**Cost.** Any change of the image stops the service until the new servers are up.
