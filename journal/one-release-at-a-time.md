# One release at a time

## The problem

Up to 0.5.0 a cluster was upgraded node by node, so every release had to run beside the one before. A review of 0.5.0 counted 365 lines of source and about 750 of tests and
scripts that served only that, and 14 bugs. The worst cost was to the data. A server of 0.4.0 drops a field that it does not know, so a result could not gain one. 0.5.0 hid its single points of failure,
a count of copper and a standard error in `needs`, as cable bands with speeds 0, -1 and -2. This release needs two more fields and a stage.

Rolling upgrades also bought little. Both of the last releases changed the simulators, which ends the running campaigns anyway.

So an upgrade is now stop, install, start. Outside the nodes' supervisors that took 378 lines out of the source and put 335 in, of which 126 are the migrations' file, mostly moved. The tests and scripts lost 524 more than they gained.

## The format of a result

| Option | Why, or why not |
| --- | --- |
| Rewrite every batch at the upgrade | An unpacked batch's position is its revision, so each would need its position written in. It needs room in a store that may be full, and does nothing for archives. |
| Raise the format byte of every value | Guards compare bytes, and `Header.exists` encodes the header afresh, so every stored campaign's guard would fail. 0.5.0 also takes an unknown byte for damage, and would try to repair it. |
| A `format` field in each result | It needs one default when built and another when decoded. The simulator's version already tells. |
| **Add the fields as an old result is read** | Nothing stored changes, so positions and cursors hold. One hook in `Result` covers archives and folders, and servers apply it to a batch's or a summary's lines, so that `curl` sees the fields too. |

The fake bands stay in `needs`, so a result only gains fields. Our first reason was that 0.5.0's client might archive an old campaign from a new server, and drop the real ones.
When we tried, it could not: it refuses the campaign's input, which has new fields too, before anything is dropped.

On 105 results for 64 GPUs, decoding one of 0.5.0 takes 5 to 6 µs, against 2 to 2.6 for a new one. Serving one costs 7 to 9 µs more. New results pay one match of a pattern for each batch.

## Keeping older releases out

Each container names a format, and 0.5.0's own code was run against each:

| Of 0.6.0 | 0.5.0 says |
| --- | --- |
| A run's store | `has format 2, and this version reads 1` |
| A backup, a node's folder | `Invalid enum value 4` |
| A folder or an archive: `shortlist`, `export`, `audit` | `campaign.json is damaged`, since it has new fields |
| The same: `status`, `front`, `results` | It shows them, without the new fields. It changes nothing. Only renaming files that users' scripts read could stop that. |

Folders and archives now have a `format.json`, so the next release can be refused properly. `run` refuses a finished folder of 0.5.0 without opening its store, so 0.5.0 can still extend that.

A server looks at the store's record of its release, and at the other heartbeats. A heartbeat of another release may be the last of a stopped server, so it looks again after 2 s, and exits if that has changed.
It listens meanwhile. Looking first would have been simpler, but a server that restarts without a majority must answer 503, and not hang.

## Migrations that run once

Four sweeps ran at every start of every server, and one of them read part of every archived campaign. They are now numbered, and one record counts those that are complete.
They run beside the server's work, since a full store must still serve, and those that free space go first. The count is written once, at the end, so a crash repeats them. Each can be repeated.

With no old server left to adopt it, [a leaked summary](bugs/unused-summaries-stay-until-archiving.md) can go at once.

## The test

`validation.history --upgrade-from` used to upgrade node by node between the faults. It now kills or stops every node under four teams' load, starts them as this release, and leaves one old worker running, which must be refused.

Its first run, from 0.5.0 on three nodes, broke six promises, and none of that was a loss:

- Results and inputs "changed", since they gained fields. The checker now compares those of the earlier release.
- An ETag of 0.5.0 got a whole answer, as it should.
- The new client ended in a traceback against an old server, whose streams have no cursor. It now says to upgrade the service.

With those changes and the same seed, a run of 90 s also had a killed majority, two reboots and a pause after the upgrade. It made 6,138 requests in 23 campaigns with 14,075 results, and all 43 promises held.
The nodes served again 10 s after they were stopped, with the kernels compiled beforehand.
