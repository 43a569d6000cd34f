# A worker's first ask can come before its breeder, and is dropped

Kind: broken promise. Status: fixed.

Found when one more read at a server's start shifted the simulation's random draws, and `test_each_worker_soon_hears_of_a_campaign_and_not_from_every_server` failed.
Under eight seeds, 0.6.0 failed it once, and the new code four times: 8 of 12 workers had their first task after 1.2 s, in place of 0.2.

Cause: Other servers can read and announce an assignment before its owner has. An ask that came in those milliseconds was dropped, and renewed a second later.

Fix: Such an ask is offered once more after 0.1 s. That test is unchanged. No cost.

The same shift failed `test_a_server_that_keeps_falling_silent_does_not_keep_taking_its_partition_back`, as two of eight seeds do on 0.6.0. That test was wrong.
Its limit of three takeovers is for the partition, but it also counted the campaign's, if the random ID had put that on the same server. It now silences a server that has only a partition.
