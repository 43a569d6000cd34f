# One starved worker held a campaign's end

A worker that is slow but alive renews its leases, so nothing took them away. A campaign ends with its last task, and then waited for that worker. On shared machines this is the usual case: hosts took up to a third of some machines' time.

| Option | Why not, or what it gave |
| --- | --- |
| Give an overdue task to a second worker too, as MapReduce does | Tasks differ a thousandfold, so a long one cannot be told from a slow worker. Healthy campaigns would compute wirings twice, and partitions would have to grant a claim that is held. Not built. |
| Compare workers by how long their leases take | A worker that slows down while it holds one final score has ended nothing to be judged by. Not built. |
| Let a slow worker hand its tasks back by itself | If all are slow, nothing ends. Not built. |
| **Each worker states its *pace*, and the breeder compares** | Chosen. |

The pace is the evaluators' processor time over the time for which they had steps, each second. So stolen time, a cgroup's throttling and busy neighbours all lower it.
While a worker three times as quick waits with idle evaluators, the slow one gets nothing, and its leases that are over 0.5 s old are revoked. It releases their claims, so nothing counts as repeated. While all are busy it works like any other.
A worker whose pace is under a third borrows no pieces, as the holder would wait over 2 s for each.

In the simulation, a campaign of 300 on three workers of four evaluators takes 12.7 s. With a fourth that is slow:

| It is slower by | 10 | 100 | 1,000 |
| --- | --- | --- | --- |
| Before, s | 34.5 | 319 | Not run |
| After, s | 11.6 | 12.7 | 13.4 |

Our first test passed with the change turned off: its second campaign had the first one's name, and so was the first.

A task is moved at most eight times. At first it could be moved any number of times, and in a pool that was all starved, a task of over 30 s went round for ever, to whichever worker had just forgotten its pace.
Once is too few: the campaign beside a worker 100 times slower then took 115 s instead of under 18, probably as that worker got its task back.

It does not see a processor that is merely slower, or a slow link. Users' evaluations and later questions choose their workers as before. A pace is forgotten after 30 idle seconds, so such a worker can cost a long ending 1.5 s twice a minute.
