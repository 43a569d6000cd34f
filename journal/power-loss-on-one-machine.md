# Losing power on one machine

## The problem

The harness's reboot killed a node and cleared its marks, but the page cache survived. So no run on one
machine could tell a write that was synced from one that was not, in etcd or in the supervisor's own files.
That was checked only on borrowed machines, a few times, and never in CI. The same went for slow disks, delay and
packet loss, and for recovery at full size: campaigns of 2,000 results met both targets, and those of 50,000 missed both.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How are unsynced writes lost? | Copy a loop device's image at the cut; device-mapper's `flakey`; a FUSE file system that holds writes back; shut ext4 down without flushing | The shutdown, on a loop device for each node. It takes effect at one instant, and a real journal is replayed afterwards. A copy takes time, during which the kernel may write back, and so could make a disk that no power cut would. The kernel had no device-mapper. FUSE would test our model of a file system. Only the shutdown was built. |
| How is a disk slowed? | A block cgroup; freezing the file system in pulses; strace delays `fsync` | strace. A cgroup outlives the harness's namespaces, and a freeze leaves processes that cannot be killed if the harness dies. It slows only etcd's syncs, and not reads or the supervisor. |
| How are packets delayed? | netem; a TCP proxy; a tunnel device | The tunnel, in 40 lines, since the kernel had no netem. Whole packets are delayed, reordered and dropped, so TCP's own recovery runs. |
| How do campaigns get large? | Real agents; the usual recording workers; greedy ones that leave | Greedy ones, with 400 tasks each. Real scores for 500,000 results would take about 50,000 core-seconds. The timed load is then like the real one, of 26 workers with 8 tasks each. |

The node is silenced on the network and stopped before its disk is shut down. Otherwise it would see errors,
and close its connections, which a machine without power does not. The shutdown works on whatever file system holds a path, so the
code first checks that the open folder is a loop device's own.

The coarse grid of invented scores had to go for large campaigns. One result in 32 is on its front, which would be 1,500 ties at
50,000 results and grow without end. With finer scores a front has about 800 members there.

## Can it fail?

A file that was written without a sync was gone after the cut, a synced one kept just its synced bytes, and
a file that was deleted without a sync was back.

The first planted bug was an etcd that never syncs. The test passed, for a bad reason: the store was ruined, the
cluster never came back, and `durable` was broken only because there was no final log. Now the disk is synced
once as etcd starts. The cluster comes back whole but older, and the checker reports 194 answers that the
complete final logs contradict.

## New checks

The promises were listed from the docs a fourth time.

| Check | Why it was worth having |
| --- | --- |
| `backed_up` | "Everything saved before it began" had been tested only on a quiet cluster. A snapshot comes from one member, so the backup is taken while the first members are cut off and stale. |
| `baselines` | A new breeder now starts from a bookmark. A textbook build that was in flight at a takeover is in no log, and the comparison with the textbook is what a buyer reads first. |
| Large campaigns must each save after a fault | An endless campaign is cancelled at the end, so one that never resumed broke no promise. It only showed as an infinite time. |
| Time to a quarter of the earlier rate | A breeder that leases while it replays could end a silence with one result a second. |

Large campaigns had only ever been cancelled under faults, so `done` had never followed a large takeover. `hound_breeders` does
that. With 39 takeovers, five campaigns of 6,000 ended complete, and 4 to 132 results over their budget.

## What it found

No broken promise. The likeliest place seemed to be the supervisor's files during a rejoin, so `flicker` cuts the power at random
moments of a recovery. Three nodes and five each came through 36 cuts by themselves.

Two faults were the harness's own. A disk was still busy for a moment after its traced processes had died, so unmounting now waits.
And a loss of power was timed from when the disk was mounted again. At full size a count of saves by second showed the silence
beginning over a second before the recorded fault, which flattered every such figure. They are now timed from the cut.

Readers that ask for the results after a position made servers read the whole log each time. Seven such requests a second on a campaign
of 60,000 took 2 to 14 s each, and kept a hounded breeder from finishing its replay for minutes. A server now starts where its last such read ended.

At 20,000 results a campaign, on four busy cores, release 0.2.0 took 11.3 s to resume after a node's loss and 24.3 s after all lost power.
Separate machines had taken 6.9 to 10.9 s and 23.0 s, so one machine does show the misses.
