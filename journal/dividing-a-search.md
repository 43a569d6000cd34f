# Dividing a search

## The problem

One campaign should take 15,000 results a second, which leaves 67 µs for each on any one core. The breeder took 260 to 350 µs,
and so made 2,800 a second. That is by `python -m benchmarks.supply`, with the real proposer and invented scores. Of its proposals 27% end
unsaved, and nine results in ten are bounds. In 0.5.0, a campaign of a million also fell from 6,700 a second to 1,000, with
75% of the time in `Coverage._look`. And the cap on screens in flight made 100,000 take 49 round trips through the store:
53 s with syncs of 50 ms, and 665 screens in a minute with 200 ms.

## Where proposing runs

It is about three quarters of the time, and its profile is flat.

| Option | Verdict |
| --- | --- |
| Make it cheaper | [Tried before](one-busy-breeder.md): a dozen small gains do not make a factor of five |
| Workers breed from couples, as in 0.5.0 | They can take only mutation. Filing results, neighbours, composition and coverage stay, so the breeder kept 140 to 160 µs even with no duplicates. It is in `experiments/breeding_on_workers`. |
| Proposers that live on workers | There is room there, but workers come and go, and each would need the archive and every screen. Not built. |
| Several breeders for a campaign | The budget, the re-checks and `done` would need agreement between servers. Not built. |
| **Forks of the proposer** | A fork has the whole state at once, so a campaign starts undivided and a takeover is unchanged. Quiet campaigns never pay. |

The breeder keeps leases, the budget, re-checks and a set of what has been proposed. Each copy hears of every screen, of its own bounds, and of
the others' genomes, so as not to repeat them. A lost copy is treated as a lost breeder, since its share of the list and of the
wirings that were put off is gone. The simulation does not run forks, so `tests/service/core/test_copies.py` does.

On three cores of a busy machine, in single runs:

| µs a result | The breeder | Its copies |
| --- | --- | --- |
| Undivided | 260 to 350 | |
| Six copies | 69 to 88 | 370 to 460 |
| Three, with cached hashes of genomes and cheaper filing for re-checks | 69 to 85 | 325 to 410 |

So dividing costs about half as much again in all. We expected the cached hashes to show, and they did not.
The breeder's rest is telling (half of it, with 7 to 9 points for each wiring's downtime) and leasing (a fifth).

On 32 cores, old and new in turn, three runs each, with `supply` on eight of them and the row `slow_disks` on the others:

| | Before | After |
| --- | --- | --- |
| `supply`, results a second from first to last | Unfinished after 90 s, at 600 to 1,800 | 6,841, 6,904, 7,175 |
| The same, from 10,000 to 90,000 | | 7,100 to 10,100 |
| µs a result there, in the breeder; in six copies | 540 to 1,700 | 78 to 115; 415 to 640 |
| 100,000 with syncs of 50 ms, s | 72.7, 63.8, 59.0 | 20.3, 17.6, 18.2 |

That overstates this change. The earlier commit had a slow first version of composition, mended between the two, and the later one has the looser cap below.
With syncs of 200 ms, one run on three cores took 56 s.

**15,000 a second is missed.** Each half would stop near 12,000: the breeder at 85 µs, and six copies at 480. The next steps are to tell bounds as
columns rather than one by one, and to make a proposal cheaper.

The copies have since [moved to workers](proposing-on-workers.md), and each offer has its own.

## A million

With three copies on those cores, the tenths ran at 5,500, 6,100, 5,500, 5,200, 4,900, 4,800, 4,800, 4,800, 4,500 and 3,200 a second, and the longest step took 0.34 s.
At 700,000 the breeder had 2.3 GB and each copy 0.9 GB. `Coverage._look` then had 18% of the copies' time, and the status's evidence 13% of the breeder's.
Both now come more rarely as the log grows. The million was not run again after that.

## Screens in flight

| Cap | Round trips for 100,000 |
| --- | --- |
| A third of the results, up to a hundredth of the budget or a twelfth of the results | 49 |
| A third of the results | 25 |
| **Half of the results, up to a fifth of the budget** | 20 |
| As many as the results, from 256 up to a quarter of the budget | 11 |

Workers ask only for what keeps them busy, so the cap binds only with very many of them, or slow disks. The worst case for the front is
that it always binds. With real scores, three seeds each, this is the share of the six runs' pooled front that was matched:

| `256`, after | 3,000 | 6,000 | 15,000 | 30,000 | Core-seconds |
| --- | --- | --- | --- | --- | --- |
| The old cap | 60-68% | 90-95% | 100% | 100% | 91 to 96 |
| The new one | 50-54% | 85-87% | 98.0-99.6% | 100% | 103 to 109 |

| `512-experts`, after | 5,000 | 12,500 | 25,000 | Near the fastest, by seed | Core-seconds |
| --- | --- | --- | --- | --- | --- |
| The old cap | 82-93% | 96.3-99.4% | 96.9-99.9% | 91%, 100%, 100% | 73 to 78 |
| The new one | 81-84% | 96.3-96.6% | 97.3-99.3% | 91%, 99%, 93% | 87 to 89 |

On the first, the front comes later and ends the same. On the second the worst seeds are level, but the mean is 0.7 points lower, and 3 near the fastest.
Three seeds cannot tell that from chance. Both took about 14% more work. It was not measured at 16,384 GPUs. Since the lag was plain already, the loosest cap was not tried.

Not built: breeding from results before they are durable. It would hide the syncs from the search, but a bound's rival must be
saved, and the breeder would hold results that the log might never get.
