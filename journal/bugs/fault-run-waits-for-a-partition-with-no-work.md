# A fault run can wait for a partition that has no work

Kind: a test that fails on a starved machine. Status: open.

**Found by** a full run of CI beside other work, with 200 to 300 runnable processes on 32 cores. `three networks` broke `resumes`: it waited 120 s for saving while the leader was cut from everything. The same test [once failed for 0.8.0](three-networks-run-stalls.md) with no record kept, so we cannot say that this was the cause then.

**What the record shows.** No other promise was broken. The run waits until every partition of every team's newest campaign has saved. Fourteen did, the last of them after 97 s. Partition 5 never did, and nothing was ever submitted to it.
Its only campaign had saved its last result as the fault began. Requests took 10 to 17 s at that load. The campaign's breeder was taken over after 19 s and again after 45 s, and it was `done` after 74 s. Its team then asked a question, whose re-checks fell in partitions 3 and 4, and was still archiving it when the time ran out, so it had not submitted its next campaign.

**Cause.** The harness asks for a save in a partition without making sure that there is work for it. It supplies such work only to runs with real agents, and only for campaigns that are still searching. On a machine that is not starved, the team's next campaign comes within seconds.

**Not changed.** The test's limit and workload stay as they are. A replacement that is as strict would have a user's wiring screened in each awaited partition of a campaign that has ended, and needs a second reader.

**Test.** None shows it on purpose. `test_promises_are_kept[three networks]` showed it once.
