# A worker exits for want of open files that it could have had

Kind: crash. Status: fixed.

Found in tests of servers and workers. A real worker with two evaluators, six servers, a soft limit of 24 open files and a hard one of 4,096 could not
connect to two servers, and then exited with "Too many open files". Nothing wrong was saved. With a soft limit of 27 it worked.

An evaluator takes two files, and so does each paused score. So by arithmetic a shell's usual 1,024 runs out from about 250 cores. The unit in operations.md sets a higher limit.

Cause: only servers raised their soft limit.

Fix: a pool of evaluators raises it as it starts, which covers `worker`, `run` and `evaluate`. A worker whose hard limit is too low still exits with that message.

Test: `tests/service/pool/test_pool.py`.

Cost: none.
