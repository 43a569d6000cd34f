# An early phase makes a broadcast's senders send twice

Kind: wrong answer. Status: fixed.

Found in tests of phases, as a lead. A broadcast from GPUs 216-359 to 0-359 became one from 72-143 to 0-215 in a phase of 216 GPUs. Its senders then also passed it on, so its traffic took twice as long.

Cause: the sets' sizes and the distance between their starts were each rounded down by themselves.

Fix: a set that reaches the other's end still does. Of 30,000 random entries, some still give a GPU one more message. In those that we read, one of its messages had been to itself, and was not counted.

Test: `test_a_broadcast_from_the_last_of_its_receivers_makes_none_send_twice`, in `tests/campaign/test_variants.py`.

Cost: none.
