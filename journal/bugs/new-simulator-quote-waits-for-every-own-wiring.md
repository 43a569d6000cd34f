# After a new simulator, `--from` builds each of users' wirings before it answers

Kind: broken promise. Status: fixed.

Found in tests of the new workers. With 60 own wirings of 16,384 GPUs in a campaign of 0.4.0, the submission took 7 s.

Cause: The server built each one, to say in `reuse` which no longer fit.

Fix: They all become seeds, with their keys and names. Workers refuse those that do not fit, and the breeder names them.

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: The status names them once they have been tried, and not in the submission's answer.
