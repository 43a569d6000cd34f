# A commit that has landed is not acknowledged while the machines stay starved

Kind: hang. Status: open.

Found by the tester who reviewed the changed fault tests, in a model only. All five members share one processor, and each call takes 3 s of it.
Release 0.4.0 acknowledges the commit after 3.1 s. This one lands it, and reports after 33 s that no majority answered. It does the same at 1 s a call,
and at 0.5 s it acknowledges after 12.5 s, where 0.4.0 took 0.5 s. Nothing is lost or wrong, since that error means that the outcome is unknown.

Cause: a commit needs a second voter's confirmation. A late commit also starts a probe of every member, and the confirmation waits behind those
until it is given up after 6 s. The test of a slow commit had been changed so that the machines recover as soon as the commit is sent, which hid this.

Under steady load in the same model, both releases stop saving at about the same point, which is [a bug of its own](saving-stops-on-starved-machines.md):

| Seconds a call | Commits in a minute, 0.4.0 | This release |
| --- | --- | --- |
| 0.03 | 668 | 446 |
| 0.12 | 113 | 106 |
| 0.16 | 17 | 91 |
| 0.2 | 0 | 50 |
| 0.24 | 1 | 0 |

No fix was tried.

Test: `test_a_slow_commit_is_acknowledged_while_the_machines_stay_slow` in `tests/store/test_overload.py`, expected to fail. It is the test of 0.4.0, with its workload unchanged.
