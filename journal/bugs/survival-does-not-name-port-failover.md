# A pick's survival rests on a setting that the pick does not name

Kind: wrong answer. Status: fixed.

Found in a review of the defaults. A wiring with two ports a GPU was recommended as one that survives any switch. Under stock NCCL a dead port stops the job, and only `explain` said so.

Cause: `risk` had a sentence for every wiring on which a job stops, and none for one on which it carries on.

Fix: The pick, on the page too, and the shortlist name `NCCL_IB_RESILIENCY_PORT_FAILOVER=1`, and the field to set without it. The default stays on: it is one variable, and needs no other part.

Test: `test_a_pick_that_survives_by_port_failover_names_the_setting` in `tests/report/test_pick.py`.

Cost: One sentence. No score changes.
