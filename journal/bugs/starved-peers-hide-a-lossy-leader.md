# Starved peers hide a lossy leader

Kind: wait. Status: open.

In one of four runs of the whole suite, at a load of 130 on 32 cores, `test_promises_are_kept[lossy leader]` waited two minutes for another leader. Saving never stopped, and no other promise was broken.

A leader yields if its best time is four times its peers' worst. Behind that run's link its best is 0.17 to 0.28 s. With the whole run on one shared core, the peers' worst was 0.03 to 0.04 s, and it yielded within 15 s, twice.
An echo's time includes both ends' waits for a processor, so three times that load would keep the peers over the 0.07 s that is needed. That is our reading: the failed run did not log its times.

A lower factor gains little before starved nodes begin to pass the lead around. The kernel's own round-trip times are free of those waits, and are the next thing to try. They do not show a narrow link, so they cannot replace the echoes.
