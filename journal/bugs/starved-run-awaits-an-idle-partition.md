# A starved fault run waited for a partition that had no work

Kind: a fault of the rig. Status: fixed.

`faults run processes --real-agents --budget=40 --seed=115` broke `resumes` on cores that three times as many processes shared. After each fault the rig waits 120 s for every partition in use to save new work.
The two evaluators saved 117 results in that time, in 15 of 16 partitions. The other held one lane of one campaign, whose eight results all hashed to its other two lanes, as they do once in 26 times.
That partition was sound: it was sent one claim, after 119 s, and granted it at once. The suite's run of the same faults has taken 186 to 334 s, so it could have failed in the same way.

Fix: once a wait for real agents has lasted 20 s, a user asks for screens of wirings whose keys lie in the partitions that are still awaited. The limit, the seed and what must be saved are as they were, and runs with recording workers are unchanged.
Excusing a partition that had no claims would have been weaker, since workers that cannot reach one send it none.

The same command then kept every promise on cores that were more starved: its run took 898 s, where the failed one had taken 493 s.

## That was looser than it looked

Users' screens alone could then end the wait, so a service whose every search stood still after a fault would have passed. The user now asks only in a campaign that has itself saved work since the fault. That campaign's search has resumed, and only chance kept its keys out of the awaited partition.
