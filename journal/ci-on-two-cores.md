# The tests on two cores

## The problem

`.ci/run` should end within 15 minutes, and its machine may have two cores. We ran it on a fresh clone
with an empty kernel cache, under `taskset` on two cores of a 32-core virtual machine whose other cores
were busy. It passed in **16 min 24 s**, and used 1,809 of the 1,970 core-seconds on offer.

| | Seconds |
| --- | --- |
| Installing and linting | 37 |
| Compiling the kernels, once | 58 |
| The 14 fault runs, one after another | 826 |
| The 2,112 other tests, beside them and for a minute after | |

So it is bound by the processor, and no waits are left to overlap. We expected to find kernels compiled
again, but the tests added only four files to the cache.

## What we cut

- A fault run restored its backup with the default of seven servers a node, though it ran with one. Five
  nodes so started 35 servers and 70 templates, only to be read. The restore took 48 of that run's 109 s.
- The garbage collector took 1.0 of the 7.6 s of ten simulated seeds. With the libraries frozen and a
  server's threshold, it takes 0.2 s.

No check, limit, workload or seed changed.

## What did not help

| Option | Result |
| --- | --- |
| Two fault runs at once | Two runs took 178 s and 309 core-seconds in turn, and 240 s and 467 together. A run's load lasts as long as the run, so a slower one also does more. |
| Other tests give way to the fault runs (`nice` 5) | `three nodes` took 104 s instead of 186, but the tests beside it nearly stopped, so it only moved time about. |
| No collector during a server's imports | Lost in the noise |

## Afterwards

The machine's speed was not ours to hold. One fixed Python loop took from 0.44 to 1.05 s on the same
core within minutes. In the two later attempts the compile took 87 and 90 s instead of 58. The first had
done 7 fault runs after 18 minutes, where the run above had done them after 11, and we stopped both. The
comparisons in the table are single runs under the same noise.

We estimate the two cuts at about 100 core-seconds. One whole run with them passed in **25 min 36 s**, while
the machine's other 30 cores were mostly busy. **The rule is missed on two cores.** On 30 it takes 4 min 15 s.
What is left is mostly the fault runs. In
16 minutes of that slower attempt, their servers took 311 core-seconds, supervisors 136, breeders and API children 116, and the
harness 149. etcd took 358, some of it for other tests. A supervisor asks etcd for its status ten times a
second through the JSON gateway, which is where we would look next.
