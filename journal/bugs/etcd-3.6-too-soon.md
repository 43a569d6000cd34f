# Nodes take an upgrade to etcd 3.6 from a release that it reads wrongly

Kind: broken promise. Status: fixed.

Found by the project's own journal. It was never shown. etcd before 3.5.26 stores changes of members wrongly for 3.6.

Cause: Only the present version was checked.

Fix: A node records the etcd that it ran, and refuses 3.6 straight after an earlier one than 3.5.26. A disk of 0.4.0 has no such record, so there
the store's own note of its series decides: 3.6 starts only if it ran there before. So fabricsearch and etcd cannot go up in one step.

No build of 3.5 or 3.6 was at hand. Recovery was only read against their source, and 3.6 has still never been run.

Test: `tests/service/node/test_proof.py`, on a real store whose note is changed.
