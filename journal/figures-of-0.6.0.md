# The figures of 0.6.0

The manual had these until 0.8.0 measured its own.

## The whole job

`whole_job --cores 1000 --seed N` ran on 125 workers and five nodes, all virtual machines of 8 cores, with TLS and 100 uneven reads a second. Their traffic went through tunnels that use
their cores, and such machines' speeds differ by up to a factor of two. In these runs, at `00a95d0`, hosts took up to a third of a node's processor time, and 2 to 4% of the workers'.

| | Target | Measured |
| --- | --- | --- |
| Three seeds, s | 60 | 79.7, 83.0 and 94.6 |
| The leader loses power, s | 75 | 102.5 |
| 30% of the workers vanish, s | 75 | 95.4 |
| Core-seconds, with no fault | 45,000 | 61,100 to 70,500 |
| The slowest 1% of reads, with no fault, s | 0.1 | 0.6 to 0.8 |

Every audit was exact. In both runs with faults, every screen and fine result that a client had seen was kept. [search.md](../docs/search.md#how-much-it-finds) judges the fronts.
One run of an earlier commit, on other machines, took 69.6 s. Its nodes saved up to 40,800 results a second at about 480 µs each, against targets of 40,000 and 300.
The [journal](whole-job-with-bounds.md) has every run.

One run of a re-check [stays on one machine](evaluators-time.md#2-the-critical-path). With very wide expert groups it takes up to 7 s and 950 MB,
and such a campaign [ends up to 24 s after its last screen](ending-a-campaign.md#the-cover-cannot-be-cheaper).

## One campaign

`campaign --evaluations 100000` times `examples/16k.yaml` through `run`, with the kernels compiled. There were three runs, at `d3ee3f4`.
The model, the candidates and the share of bounds all differ, so this is not the same work, and the fronts were not compared.

| | Target | 0.5.0 | 0.6.0 |
| --- | --- | --- | --- |
| Wall time, s | 75 | 348 (311 to 354) | 125 (119 to 133) |
| Core-seconds in all | | 10,740 | 3,655 |
| An evaluation with its dropped proposals, ms | 15 | 67 | 22 |
| Core-seconds in re-checks and final scores | 900 | 3,034 | 793 |
| Exact screens | | 100,000 | 15,212 |
| Peak memory of all processes, GB | | 8.3 (6.9 to 10.0) | 12.9 (10.8 to 13.6) |

With 1,000 evaluations it takes 25.6 s (25.5 to 26.4), and the first version, `6b4119f`, 61.7 s (56.0 to 69.5).
`make demo` makes 20,000 evaluations on 32 cores, and 200 on one or two.

## An evaluation

`evaluator --every 12` replays frozen samples of real searches, with the proposals that they dropped. These are from one run, on a busy machine.
The samples cover only the first 5,400 to 43,000 evaluations. Each evaluator also takes 1.3 s to set up all ten campaigns. The last column is from the whole job of 69.6 s.

| Teams | Target, ms | Mean | Each | Over whole searches |
| --- | --- | --- | --- | --- |
| 01 to 06, and 08 | 15 | 13.6 | 11.3, 9.5, 14.6, 15.0, 11.7, 17.2, 15.7 | 13 to 31 |
| 07, 09 and 10 | 80 | 51 | 20, 59, 74 | 23, 64, 101 |

On teams 09 and 10 an evaluator takes up to 1,100 MB, against a target of 500. Parts add 0.50 to 0.57 ms to a screen. By `halls`, four halls add 4 to 11%,
and by `growth`, two phases take 1.6 to 2.0 times as long.

## A later question

The target is 15 s, and it is missed. These are whole `fabricsearch shortlist` commands on a finished run's folder, which include starting the evaluators. Each was run three times, before bounds and the budget of re-checks.

| Campaign | `--gpu-price 10000`, s | `--max-watts` at 0.8 of the pick's, s |
| --- | --- | --- |
| `examples/16k.yaml`, 10,000 evaluations | 16.1 (15.1 to 17.5) | 15.9 (14.9 to 15.9) |
| Team 06, 5,000 evaluations | 37.2 (36.5 to 39.1) | 14.6 (14.5 to 15.4) |

## The service

`service table ten` runs ten real searches with invented evaluators, with the nodes and the agents all on one machine. It saves 4,900 to 5,600 results a second, where 0.5.0 saved 15,800.
Agents and proposers take up to 23 of its 32 cores, so it does not measure the nodes.

These are other rows of `service table`, with three runs each unless stated. The first four predate commits in bulk and proposers on workers.

| Row | Figure | Target | Measured |
| --- | --- | --- | --- |
| `slow_disks` | One campaign with syncs of 50 ms, s | 25 | 17.6 to 20.3 |
| `slowest_disks` | With syncs of 200 ms, s | 90 | 56 and 71, on three nodes and a few busy cores |
| `many_agents` | Empty answers to 2,000 agents | None | None |
| `many_campaigns` | A team's longest pause among 200 campaigns, s | 5 | 1.0 to 1.8 |
| `ten_with_a_death` | A partition's longest pause as the leader dies, s | 2 | 1.3 to 1.6 |
| | The slowest 1% of reads then, s | 1 | 1.5 to 1.7 |
