# A full history: etcd's log, and the backup

With 200 finished campaigns (5 GB), each etcd held over 6 GB, a reboot took 42 s, and a backup had not ended after five minutes.

## The log

We had thought that the store's size was the cause. It was the log. etcd keeps 5,000 to 15,000 entries in memory, and applies up to 10,000 again as it starts, whatever their size.
The store had been filled by commits of 400 kB, so the log was as large as the store. A rebooted node fetched and checked all of it for 9 s, and etcd then applied it for 16 s.
Searches never do that, since their commits average 10 to 20 kB. A run of large cable lists or of repacked campaigns can.

| Option | |
| --- | --- |
| A lower `snapshot-count` | Before 3.6, etcd keeps 5,000 entries for laggards in any case, which is still 2 GB. Recovery also counts on today's number. |
| `GOGC` or `GOMEMLIMIT` | The entries are live. That would halve the memory at best, and not shorten a start. |
| Smaller commits | Every writer would have to keep to it, and some records must land together. |
| Each client follows its large commits with empty ones | Exact, but 35 servers' allowances would add up, and it would be in every commit's path. |
| **The leader's node adds empty entries while the log's mean entry is over 26 kB** | Chosen. It reads the bytes from the number of the newest log file. Recovery already sends such entries, so none of its rules changes. |

Its price is paid only during such a run. The leader's etcd used about twice a follower's time, and a laggard falls out of the log's reach after 130 MB instead of 2 GB, as it does under searches.

## The backup

It deflated the snapshot at 25 MB a second, which saved 7%, since results are compressed already. It now stores it as it is. Earlier releases' readers of zip files do not care.

## Figures

Three nodes on one machine whose other work kept all 32 cores busy, one run each, just after the store was filled. Only the last row is the backup's change.

| | Before | After | Target |
| --- | --- | --- | --- |
| The largest etcd's own memory, GB | 6.3 | 0.49 | 2 |
| A node serves after a restart, s | 16.2 | 7.1 | |
| After a reboot, s | 41.7 | 18.5 | 15 |
| With an empty disk, s | 46.4 | 33.4 | 30 |
| All serve after all reboot, s | 17.7 | 8.2 | |
| Filling the store, s | 141 | 185, at a higher load | |
| A backup, s | Over 300 | 76 | |

Half of a reboot is now the comparison of every kept value's checksum with the peers', one piece of 16 MB at a time. Several at once is the next thing to try. Most of the rest is etcd reading its whole file as it starts.
