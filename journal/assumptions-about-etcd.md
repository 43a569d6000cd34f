# Four assumptions about etcd

A review held the store against the source of etcd 3.4.23 to 3.7.5, and ran 3.4.23. No later version could be run: conda-forge ends at 3.4.16.

## A commit may wait for two minutes

It may not. etcd gives up waiting after 5 s and two election timeouts, which is 6.6 s here, though the commit still lands. A writer sent it again, and learned that the first try had landed only when a later one was *refused*.
That refusal goes through the log too. So while every commit took over 6.6 s, none was ever acknowledged. The model of slow machines had no such limit, and passed.

| Option | |
| --- | --- |
| A longer election timeout | It is the only setting that moves the limit, and would slow every failover as much. |
| The store reads the first write itself | It cannot know that no other writer puts the same value. |
| **The store says `Overdue`, and the writer reads** | A partition's head and `landed` already had that rule, for a refusal. A read takes no sync. |

Other failures read nothing, so a lost majority is reported as soon as before. Callers that commit only once still get `Unavailable`. This is tested in virtual time, and not on a real member.

## A page holds about 2 MiB

The first had up to 256 entries, and one held 64 MB. etcd cannot limit an answer by its bytes. A first page now has 16 entries, so 4 MB in that case and 16 MiB at the worst.
That alone would make a list of 200 campaigns take three calls at every poll. So the store remembers how many entries fitted, for the last 256 spans that had more than 16. Later pages are still sized by the one before, which is an estimate.

A limit does not bound etcd's own work either: it walks the whole span, in 6.2 ms for one of 51,200 keys against 0.6 ms. No span of ours that is read with a limit is so long, and nothing was changed.

## The quota follows etcd's advice

With the reserve it was 9 GiB, and etcd advises 8. The default is now 7 GiB. Capping etcd's limit instead would have raised the alarm in existing clusters whose files had passed 8 GiB.
It costs an eighth of the room: about 245 large campaigns in place of 280.

## A status has the term of the last applied entry

Marks rest on that. It is so in the code of every accepted version, but documented as the current term. The two differ only in a member that calls elections in vain, and a node's own never does, because of pre-votes.
So a node starts a throwaway member on sockets in a temporary folder, gives it a peer that does not exist, and holds its status against its log. That takes 0.6 s, and a contradiction stops the node.
A trial that does not end within 30 s only warns, since it could not be run on 3.5 or 3.6, and a quirk of theirs must not stop a sound node. A version that has passed is not tried again on that node. The tests make the trial of 3.4.23.

## Which versions

From 3.5.0 until 3.5.37 and 3.6.18, Raft's streams have no timeouts (`bc7118f64b`), and support for 3.4 has ended. Those are now advised. They are not required, since distributions ship older ones, and [`can-stop`](bugs/can-stop-overlooks-raft-s-streams.md) no longer depends on it.

Tests: `tests/store/test_overload.py`, `tests/store/test_etcd.py` and `tests/service/node/test_versions.py`.
