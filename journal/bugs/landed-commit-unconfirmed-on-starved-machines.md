# A commit that has landed is not acknowledged while the machines stay starved

Kind: hang. Status: fixed.

Found in a review of the changed fault tests, in a model only. All five members share one processor, and each call takes 3 s of it.
Release 0.4.0 acknowledges the commit after 3.1 s. Unreleased code landed it, and reported after 33 s that no majority answered. Nothing was lost or wrong,
since that error means that the outcome is unknown. The test of a slow commit had been changed so that the machines recover as soon as the commit is sent, which hid this.

Cause: a commit needs a second voter's confirmation. A late commit also starts a probe of every member. The confirmation waited behind those, and was given up after 6 s,
while the probes were sent again and further voters were asked.

Fix: the wait for an answer [follows the answers' times](saving-stops-on-starved-machines.md). The late call's own answer ends the search that it began, so no probe is repeated.
Each voter that is being asked doubles the wait before the next. The list of voters is renewed beside a confirmation, and not before it.

A wrong guess was that a longer wait would do. The repeated probes and the further voters then still filled the processor faster than it worked.

Cost: the model acknowledges after 96 s, since the first probes are ahead of the confirmation. If two voters hang, the third is asked after 150 ms, where it was 100 ms.

Test: `test_a_slow_commit_is_acknowledged_while_the_machines_stay_slow` in `tests/store/test_overload.py`. It is the test of 0.4.0, with its workload unchanged.
