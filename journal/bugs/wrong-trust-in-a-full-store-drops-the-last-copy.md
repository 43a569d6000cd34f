# After a wrong `trust` in a full store, the node that stays out soon deletes its copy

Kind: loss. Status: fixed.

Found in tests of the core. The returning node first said that it held data which the others lacked. Within 27 s it fetched their store over its own, and 37 results were on no disk.

Cause: A full store takes no record of an era, and forks were judged by records alone. That left the length of the logs, and reads soon made the new one longer.

Fix: Where the era began is noted as a role, which a full store takes, and counts like the record until that can be written. A stopped node takes no step toward an era that has neither.

Cost: Each confirmation also lists the roles, while the present era has no record.

Test: `test_a_wrong_trust_of_full_stores_deletes_no_copy` in `tests/service/node/test_eras.py`.
