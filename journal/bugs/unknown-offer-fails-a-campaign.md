# One result under an unknown offer failed its campaign

Kind: a lost campaign. Status: fixed.

A model that tested 0.9.0 read it in the code. In the simulation, a faulty worker saved one result whose design named no offer of its campaign. Every later breeder then failed on it, and the campaign ended as `failed`.

Cause: A partition checked each field of a result by itself, and knew nothing of the campaign's offers.

Fix: It reads their names with the campaign's first control record, and refuses such a result. It accepts just the names that a sound worker can score under.

Test: `test_a_result_under_no_offer_of_its_campaign_is_refused_and_stops_no_search`, in `tests/service/core/test_workers_rights.py`.

Cost: Each partition reads a campaign's input once, in a request that it made anyway.
