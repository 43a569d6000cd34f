# The journal

Each page in this folder records one design decision, with its figures and what failed. `bugs/` has one file for each bug that was
looked into: how it was found, how it showed, its cause, the fix, the test and the cost. The project's README lists [those that are open](../README.md#known-issues).
The reviews, second readings and independent checks that these pages mention were made by language models.

## The decisions of 0.9.0

- [Bounds after outages, and what still costs a screen its time](bounds-and-outages.md)
- [A cap stays a future, and does not become a parameter of an order](capped-copy-stays.md)
- [Cheaper fine scores, and why they are not halved](cheaper-fine-scores.md)
- [Fewer and cheaper orders](fewer-and-cheaper-orders.md)
- [Reading a front that orders have changed](fronts-at-costs-to-pay.md)
- [A campaign and its futures are one unit](life-of-futures.md)
- [A list of layouts in which none is special](no-special-layout.md)
- [Giving each wiring one cost, the one that is paid](one-cost-a-wiring.md)
- [One model of a failure](one-failure.md)
- [Picks and fronts, held against scoring every wiring](picks-by-brute-force.md)
- [A question on a million results](questions-from-segments.md)
- [Orders in a campaign's last seconds](race-orders.md)
- [Holding each wiring to the gains of its peers](race-peers.md)
- [Matching with a range tree](range-tree.md)
- [A second reading of the checks that changed in 0.9.0](second-reading-of-0.9.0.md)
- [Spraying by the loads](spraying-by-the-loads.md)
- [What testers tried on the way to 0.9.0, and what they left](testing-0.9.0.md)
- [What counts as a standby](what-counts-as-a-standby.md)
- [Adding parts whole, and pairing the front's members](whole-parts-and-pairings.md)

## Bugs of 0.9.0

### Open bugs in 0.9.0

- [An order of over 640 KiB is saved without its layout](bugs/a-large-order-loses-its-layout.md)
- [A capped copy weighs only the wirings that its campaign has found](bugs/capped-copy-does-not-search.md)
- [The screen is too fast for wide all-to-alls with hosts out of use](bugs/drained-all-to-alls-screen-too-fast.md)
- [A fault run can wait for a partition that has no work](bugs/fault-run-waits-for-a-partition-with-no-work.md)
- [A future's short search can miss a wiring that is good only there](bugs/future-s-search-is-short.md)
- [Luck in fine scores pushes good wirings off the front](bugs/luck-pushes-wirings-off-the-front.md)
- [The estimate of memory is too high for software that is leaner than stock Megatron-Core](bugs/memory-is-overstated-for-leaner-software.md)
- [The plot's labels once overlapped in a test](bugs/plot-s-labels-once-overlapped.md)
- [The race makes about twice the re-checks that the waves did](bugs/race-doubles-the-re-checks.md)
- [The screen misjudges what neighbours cost a tenant on a thin fabric](bugs/screen-misjudges-tenants.md)
- [The screen waits too long for the stage with the unluckiest hashes](bugs/screen-overrates-unlucky-hashes.md)
- [The screen's short cuts for scattered jobs miss their tolerances](bugs/shared-rounds-differ-from-true-shuffles.md)
- [Where a GPU's leaves share uneven spines, its ports' order is arbitrary and matters](bugs/shared-spines-leave-the-ports-order-open.md)
- [On PostgreSQL with syncs of 3 s, a submission takes about a minute](bugs/slow-syncs-outlast-a-submission.md)
- [Some orders are dearer than those of 0.7.0](bugs/some-orders-are-dearer-than-0-7-0-s.md)
- [A screen that is dropped at a budget's end can be computed again with no fault](bugs/surplus-screens-are-made-again.md)
- [The screen's failed step can be far above its own outage](bugs/the-failure-table-is-harsher-than-the-outage.md)
- [A wiring whose screen is not resilient enough is never re-checked for a limit on resilience](bugs/underrated-resilience-hides-a-pick.md)

### Lost data and leaks in 0.9.0

- [A database's backup replaced the last copy of lost commits](bugs/a-backup-replaced-the-last-copy-of-lost-commits.md)
- [A PostgreSQL primary on an old disk served, and a standby that had diverged counted as a copy](bugs/a-primary-on-an-old-disk-served.md)
- [An archive lacked its campaign's capped picks and futures](bugs/archive-loses-the-capped-pick.md)
- [Archiving a campaign of 0.8.0 dropped fields from its input](bugs/archive-strips-the-input.md)
- [A backup during `pg_restore` was empty, and replaced the good file](bugs/backup-during-pg-restore-is-empty.md)
- [The first backup after an upgrade replaced 0.8.0's, which was the only way back](bugs/backup-replaces-0.8.0-s-way-back.md)
- [Up to half of a search's wirings took an exact screen that was already dominated](bugs/bounds-could-not-reach-confirmed-rivals.md)
- [A revocation that was cut short could leave a viewer's token](bugs/cut-short-revocation-leaves-a-viewer.md)
- [An old primary's disk passed, though the standby that had the commits was up](bugs/old-disk-passes-a-reachable-witness.md)
- [A refused deletion had already deleted the futures](bugs/refused-delete-drops-futures.md)
- [`--storage replicated` also waived `fsync`](bugs/replicated-storage-waived-fsync.md)
- [One result under an unknown offer failed its campaign](bugs/unknown-offer-fails-a-campaign.md)
- [Files without prices told a vendor the buyer's cap](bugs/unpriced-files-name-the-cap.md)
- [Viewers' tokens outlasted the team's token that made them](bugs/viewers-outlasted-their-maker.md)
- [`whatif` wrote its answer over the user's own future](bugs/whatif-overwrites-its-input.md)

### Wrong answers in 0.9.0

- [16-bit gradients lost their FP32 copy](bugs/16-bit-gradients-lost-their-fp32-copy.md)
- [A losing vendor's cut was taken off the parts that all offers share](bugs/a-cut-was-taken-off-shared-parts.md)
- [A flap's timeout ignored its retry timer](bugs/a-flaps-timeout-ignored-its-retry-timer.md)
- [A future kept today's defaults, fitted rates and derived layouts](bugs/a-future-kept-todays-defaults.md)
- [Under DeepEP, a hot expert sent a token twice to its server](bugs/a-hot-expert-sent-a-token-twice.md)
- [A layout that cannot fit in memory won, and `evaluate` did not say so](bugs/a-layout-that-cannot-fit-won.md)
- [In an earlier phase, a layout was not charged for the GPUs that it leaves idle](bugs/a-layout-was-not-charged-for-idle-gpus-in-a-phase.md)
- [The year's stops left out a plane's only trunk, for jobs with no failover](bugs/a-planes-only-trunk-stops-no-job.md)
- [A search that gave up on an order barred the wiring for good](bugs/a-search-that-gave-up-barred-a-wiring.md)
- [A wiring that only just fits its site is refused](bugs/a-site-that-only-just-fits-is-refused.md)
- [A solver's lack of memory, or its bug, made a wiring unbuildable](bugs/a-solver-s-fault-became-a-verdict.md)
- [The future with wider expert groups assumed that all their traffic is hidden](bugs/a-usual-future-guessed-the-software.md)
- [Layers that were added to a config's or a preset's model had no experts](bugs/added-layers-have-no-experts.md)
- [Archiving dropped wirings that were the pick of a question](bugs/archive-drops-possible-picks.md)
- [The archive of a campaign of 0.8.0 forgot its capped pick](bugs/archive-forgets-an-old-capped-pick.md)
- [Archiving in a full store drops a member that a later order had brought back](bugs/archive-on-full-disks-drops-what-an-order-brought-back.md)
- [`audit` said that it had recounted the orders of 0.8.0, and skipped them all](bugs/audit-skips-old-orders.md)
- [`parallel: auto` listed layouts that Megatron-Core refuses](bugs/auto-listed-layouts-that-megatron-refuses.md)
- [A cap that was typed as shown dropped its wiring](bugs/cap-as-shown-drops-its-wiring.md)
- [A capped copy dropped a wiring that keeps the cap by moving fewer cables](bugs/capped-copy-drops-unmoved-wiring.md)
- [Under a cap, a bid that wins with 2% off was called too slow at any price](bugs/capped-copy-hides-the-winning-cut.md)
- [The terms that a fine score takes from the screen can together be over 0.3% off](bugs/carried-errors-pass-their-aim.md)
- [The Python client billed a capped what-if's safest wiring over the cap](bugs/client-bills-over-the-cap.md)
- [A phase's cost was called its order, and a floor stood above the sum to pay](bugs/costs-were-labelled-as-orders.md)
- [`GET whatif` of a deleted campaign gave 200](bugs/deleted-campaign-answers-what-if.md)
- [`diff --max-order` compared the capped copy](bugs/diff-compares-the-capped-copy.md)
- [An offer that has run dry keeps its campaign from settling](bugs/dry-offer-never-settles.md)
- [Equal tenants of a mix straddled servers](bugs/equal-tenants-share-servers.md)
- [Equal tenants of a mix all got the slowest one's step](bugs/equal-tenants-take-the-slowest-s-step.md)
- [Experts' memory was divided by `tp` where nothing shards them](bugs/experts-memory-was-divided-by-tp.md)
- [`export out out/recommended` passed the cap](bugs/export-by-a-folder-s-role-passes-the-cap.md)
- [A vendor's list with crossed planes was exported as crossed, and scored as swapped](bugs/export-keeps-crossed-ports.md)
- [A vendor's list was exported with cables in ports that the ordered switch lacks](bugs/export-names-ports-the-switch-lacks.md)
- [Under `spray`, a score's failed switch and its outage weigh trunks differently](bugs/failed-switch-keeps-its-spray-weights.md)
- [The final stage never failed the switch that drives a neighbour onto a tenant's links](bugs/final-misses-a-tenants-worst-switch.md)
- [Fine and final scores could miss the worst spine of an uneven, sprayed wiring](bugs/final-misses-the-worst-sprayed-spine.md)
- [The fine stage overruled its own run of a failure](bugs/fine-keeps-a-harsh-failure.md)
- [Once orders were saved, a front listed beaten wirings and left out unbeaten ones](bugs/front-lists-dominated-wirings.md)
- [A front that was read while its campaign was archived lacked members](bugs/front-read-while-archiving-lacks-members.md)
- [A future forgot a stated value that equalled its preset's](bugs/future-forgets-a-value-equal-to-the-preset.md)
- [A future reset stated fields that its file did not change](bugs/future-resets-what-it-does-not-change.md)
- [A future's own GPU price was ignored if it was the campaign's](bugs/future-s-price-is-ignored.md)
- [A half-made capped copy settled a wrong pick](bugs/half-made-copy-answers.md)
- [Hosts with hexadecimal names were ranked wrongly](bugs/hexadecimal-hosts-are-ranked-wrongly.md)
- [`import` proposed that a GPU has both of its ports in one plane](bugs/import-pairs-ports-against-their-names.md)
- [An outage let a job of one server run on GPUs that were down](bugs/job-runs-in-a-dead-rack.md)
- [The JSON of `score` and `evaluate` did not say that a wiring cannot be bought](bugs/json-hides-a-failed-order.md)
- [A key could name its screen though it had fine or final scores](bugs/key-names-a-less-precise-result.md)
- [A step's last bit makes a dearer equal the fastest](bugs/last-bit-makes-the-fastest.md)
- [A leftover `max-order-N.zip` answered for another campaign](bugs/leftover-copy-answers.md)
- [A lookup missed a saved result as a breeder left](bugs/lookup-misses-as-a-breeder-leaves.md)
- [Two full switches passed one lack of a cage to and fro](bugs/mending-passed-a-lack-to-and-fro.md)
- [A mix of n unlike tenants showed one n-th of the year's stops](bugs/mix-hides-stops.md)
- [The NetBox export gave Ethernet interfaces to switches that were scored as InfiniBand](bugs/netbox-calls-infiniband-ethernet.md)
- [The NetBox export called single-mode fibre multimode](bugs/netbox-guesses-the-medium.md)
- [A campaign of 0.7.0 lost its meaning if its offers' NICs differed](bugs/offers-with-unlike-nics-were-not-migrated.md)
- [The offline report misstated its what-if, and a capped pick](bugs/offline-report-misstates-its-question.md)
- [After an upgrade, an archived campaign still answered `settled: true`](bugs/old-archive-says-settled.md)
- [A run of 0.8.0 was told that the layout of its pick "is left out"](bugs/old-run-is-told-its-layout-is-left-out.md)
- [Where one switch is a whole plane of three or more, scores and outages differed](bugs/one-switch-as-a-whole-plane.md)
- [`evaluate` and `front.csv` gave a wiring its floor, though its order was saved](bugs/one-wiring-has-two-costs.md)
- ["You can order this" stands beside a verdict that is not `settled`](bugs/order-advised-beside-an-open-verdict.md)
- [An ordered wiring kept its price's failure rates, optics and phases' power](bugs/orders-leave-the-prices-parts.md)
- [An outage cut no GPU off where ports that pair by position had no pair left](bugs/outage-ignores-port-pairs.md)
- [An outage made a dead leaf milder than one of its cables](bugs/outage-spreads-a-dead-port.md)
- [An open page never showed a what-if that was made elsewhere](bugs/page-misses-another-s-what-if.md)
- [The page tried the futures at its previous question](bugs/page-tries-futures-at-another-question.md)
- [An outage let a job with no failover carry on after a plane lost its spines](bugs/parted-plane-needs-no-restart.md)
- [`check` crashed on a phased mix of equal jobs that list layouts](bugs/phased-mix-forgets-its-copies.md)
- [`--max-watts` went by the price's parts, and so missed wirings that keep it](bugs/power-filter-goes-by-the-price.md)
- [A new cap cleared away the futures of a current copy](bugs/question-clears-a-copy-s-futures.md)
- [A repeated what-if ignored what had come since](bugs/repeated-what-if-is-stale.md)
- [The safest wiring would not do in a future](bugs/safest-will-not-do.md)
- [A wiring whose screen ties with a cheaper one is never re-checked](bugs/screen-tie-hides-the-best.md)
- [A sharded job's memory lacked the layers that it has gathered](bugs/sharded-memory-lacked-the-gathered-layers.md)
- [Signing out dropped the question of another team's link](bugs/sign-out-drops-a-link-s-question.md)
- [A planner ranks its finalists without their dead links](bugs/supposed-finalists-stay-in-the-cache.md)
- [A tenant's run ended before its slower neighbour had begun to send](bugs/tenant-ends-before-its-neighbour-sends.md)
- [The first of a job's layouts stood for all of them](bugs/the-first-layout-stood-for-all.md)
- [The stress test credited the other routing with resilience that it does not give](bugs/the-stress-test-forgot-the-other-layouts.md)
- [`site_starts: [8,192]` was read as two sites](bugs/thousands-in-site-starts.md)
- [Twins that agree make the race sure of a wiring that is unlike them](bugs/twins-blind-the-race.md)
- [An order bought two copper cables for one cage, and a splitter cable could not be quoted](bugs/two-cables-in-one-cage.md)
- [Wirings with no order filled half of the front, and hid those that can be bought](bugs/unbuyable-wirings-hold-the-front.md)
- [Uneven experts put too much on shared links](bugs/uneven-experts-overload-shared-links.md)
- [The report for a vendor could have no wirings, and said nothing of it](bugs/unpriced-report-is-empty.md)
- [After an upgrade, a capped question ignored its copy](bugs/upgrade-forgets-the-capped-pick.md)
- [After an upgrade, a cancelled extension read `settled`](bugs/upgrade-settles-a-cancelled-extension.md)
- [A vendor's list was exported with one splitter's plug in two cages](bugs/vendor-s-ports-tear-a-splitter.md)
- [A proposal was said to be beaten, for less money, by a wiring that cannot be ordered](bugs/verdict-names-an-unbuyable-wiring.md)
- [A what-if on a cancelled campaign never settled](bugs/what-if-of-a-cancelled-campaign.md)
- [A what-if under a cap on power did not name its copy](bugs/what-if-under-max-watts-hides-its-copy.md)
- [Screen and fine scores gave half of the slowdown that a dead spine causes](bugs/worst-switch-is-half-an-outage.md)

### Hangs and crashes in 0.9.0

- [Publishing the database stopped every write, while `/readyz` stayed 200](bugs/a-publication-stopped-all-writes.md)
- [A server forgot a worker that had two links to it](bugs/a-server-forgot-a-worker-with-two-links.md)
- [A server that started before its database exited with 2](bugs/a-server-gave-up-on-a-late-database.md)
- [A server that vanished in a commit stopped all writes](bugs/a-vanished-server-held-the-head-s-lock.md)
- [A fork spun for ever as it freed its parent's garbage](bugs/fork-spins-on-its-parent-s-garbage.md)
- [A full database would have taken every server out of the chart's Service](bugs/full-database-unreadies-every-server.md)
- [A cluster that was restored into a full store shut its own nodes out](bugs/full-restored-store-shuts-nodes-out.md)
- [A worker with `--idle-exit-s` stayed for as long as its cluster had no quorum](bugs/idle-worker-stays-without-a-quorum.md)
- [A slow leader handed the lead to a node that a follower could not hear](bugs/leader-yields-to-a-node-that-reaches-fewer.md)
- [A long catalogue holds the breeder in its first step for minutes](bugs/long-catalogue-never-starts.md)
- [On a slow database, many readers stopped a server](bugs/quick-reads-made-a-slow-barrier-fail-for-ever.md)
- [The chart could not upgrade](bugs/the-chart-could-not-upgrade.md)
- [Workers ignored a database that had gone back](bugs/workers-ignored-a-restored-database.md)

### Other bugs in 0.9.0

- [A database that could not write answered no reads](bugs/a-database-that-could-not-write-stopped-reads.md)
- [A long dump or a stalled backup slowed every call, without bound](bugs/a-long-dump-slowed-every-call.md)
- [A replaced primary that was listed first blocked starts and backups](bugs/a-replaced-primary-blocked-starts-and-backups.md)
- [A workbook's formula had 14,093 characters, where Excel takes 8,192](bugs/a-workbook-s-formula-was-too-long.md)
- [The filter that is advised for surviving a switch keeps a pick that survives none](bugs/advice-to-survive-changes-nothing.md)
- [An `init --store` or `restore --store` that failed could not be run again](bugs/an-interrupted-init-could-not-be-run-again.md)
- [Why the database refused a server was public, and missing from its log](bugs/an-outage-s-reason-was-public-and-not-logged.md)
- [After `archive`, commands could not find a finalist that the service keeps](bugs/archived-finalist-is-not-found.md)
- [A waiting `whatif` resumed a cancelled future](bugs/cancelled-future-is-resumed.md)
- [A node did not come back if it lost power soon after its folder was copied](bugs/copied-folder-is-lost-with-the-power.md)
- [A damaged note of a what-if failed every later one](bugs/damaged-what-if-blocks-the-next.md)
- [Each order makes the breeder and the planner read the whole log again](bugs/each-order-reread-the-log.md)
- [A poor finalist that is scored first calls for thousands of re-checks](bugs/early-finalist-orders-re-checks.md)
- [An export took a chassis for an absent port, and passed Junos's port 32 of 32](bugs/export-misreads-chassis-and-junos-ports.md)
- [Extending a running campaign did not try its left-out wirings again](bugs/extension-does-not-retry-left-out.md)
- [Resuming a campaign multiplied its limits, and the largest could not be given more time](bugs/extensions-multiply-the-limits.md)
- [A slow wiring was given up because of a rival's floor](bugs/floor-makes-a-search-give-up.md)
- [The floor plan left out routes through a hall with no racks](bugs/floor-omits-a-hall-of-cables.md)
- [On a full disk, one `shortlist` made a finished run unreadable](bugs/full-disk-locks-a-finished-run.md)
- [`import` proposed to leave out a plane whose ports name no GPU](bugs/import-leaves-out-a-plane-that-names-no-gpu.md)
- [`import` advised `FILE@OFFER`, and then refused it](bugs/import-refuses-its-own-advice.md)
- [An undivided search gives its islands 7% of its first thousand proposals](bugs/islands-get-less-than-their-share.md)
- [A few kills of a planner failed its campaign as "damaged"](bugs/killed-planner-fails-its-campaign.md)
- [A link to a beaten wiring opened nothing, and any link landed far above its wiring](bugs/link-to-a-beaten-wiring-opens-nothing.md)
- [The list said "running" while every worker was dead](bugs/list-hides-a-stall.md)
- [Futures were listed as a team's campaigns](bugs/list-shows-futures.md)
- [Four notes that misled, or were missing](bugs/notes-that-misled.md)
- [A dump of 0.8.0 that was restored over upgraded tables was never upgraded](bugs/old-dump-over-new-tables-never-upgrades.md)
- [No command read an earlier release's run whose later `score` was interrupted](bugs/old-folder-unreadable.md)
- [Scoring a vendor's list renamed every device in a saved order's cable list](bugs/one-key-had-two-cable-lists.md)
- [A request for an order never woke a pool that had scaled to zero](bugs/order-never-wakes-the-pool.md)
- [An open wiring closed when fine scores arrived](bugs/page-closes-a-wiring-that-is-read.md)
- [An extension, and a what-if that a reload ended, left no sign on the page](bugs/page-confirms-no-extension-or-what-if.md)
- [A probe's order passes its place to the next twin](bugs/probes-chase-their-orders.md)
- [The proposal form took raw JSON under bare keys](bugs/proposal-form-wants-raw-json.md)
- [Reads waited for a node that had lost power](bugs/read-waits-for-a-dead-node.md)
- [A long search slowed to a third in the last 4% of its budget](bugs/recalls-slow-a-long-search-s-end.md)
- [A server that refused a later release's store took requests first](bugs/refused-server-writes-first.md)
- [A served campaign's report advised commands for a folder that did not exist](bugs/report-advises-a-folder-that-is-not-there.md)
- [Small faults of the pages](bugs/small-faults-of-the-pages.md)
- ["To spend more" offers a wiring that ties in time](bugs/spend-more-buys-no-speed.md)
- [Cancelling a long campaign read its whole log](bugs/stale-view-reads-the-whole-log.md)
- [A fault run that stalled was said to have lost 9,800 results](bugs/stalled-run-reports-false-losses.md)
- [A new breeder and its readers each opened the log](bugs/successor-opens-its-log-twice.md)
- [A test's work ran between the ticks that count it](bugs/test-s-work-runs-between-the-ticks.md)
- [A test relied on the search to re-check a wiring with a dear order](bugs/test-waits-on-luck-for-a-dear-order.md)
- [After an upgrade, a quote that had been waiting passed on an empty front](bugs/upgrade-drops-a-waiting-quote-s-front.md)
- [Requests that came together gave a team more than 100 viewers' tokens](bugs/viewers-passed-their-limit.md)
- [A what-if gave no warning of a model that cannot fit](bugs/what-if-has-no-memory-warning.md)
- [A call that met an election waited 6 s for the old leader](bugs/witness-waits-for-the-silent-leader.md)

## The decisions of 0.8.0

- [Where the whole job's time goes](where-the-time-goes.md)
- [One starved worker held a campaign's end](stragglers-among-workers.md)
- [The last places of a budget](last-places.md)
- [A takeover that does not grow with the log](checkpoints-of-a-search.md)
- [What holds one search back, and its readers](one-search-s-rate.md)
- [The slowest reads, and a mirror that stands in](hedged-reads.md)
- [Unequal shares, and the cores that evaluators do not get](shares-and-endings.md)
- [Reads of the past begin at milestones](milestones.md)
- [Kernels in the wheel](kernels-in-the-wheel.md)
- [Pricing plain quotes without the solver](pricing-without-the-solver.md)
- [Fusing the loops that build a wiring](fused-loops.md)
- [From the genome to the bound: why there is no one compiled path](from-genome-to-bound.md)
- [Setting a campaign up once a machine](sharing-the-set-up.md)
- [Compiling the screen in parts](compiling-in-parts.md)
- [A full history: etcd's log, and the backup](full-history.md)
- [Routes go as changes](changes-of-routes.md)
- [The store on PostgreSQL](postgresql.md)
- [Two thousand new quotes](two-thousand-quotes.md)
- [One race for all further scoring](race.md)
- [Terms that a fine score carries over from the screen](carried-terms.md)
- [Priors from the screen, and draws by their price](priors.md)
- [Spending a fine score where its variance is](where-the-variance-is.md)
- [Long runs in fine scores](long-runs.md)
- [Paths by bits, dealt flows and queues](flat-profile.md)
- [Cheaper runs, and final scores in short pieces](cheaper-runs.md)
- [Shortening the race's chain](race-chain.md)
- [The race's ending, and what its promises cost](race-ending.md)
- [A denser fine front, and what held up an ending](race-density.md)
- [Futures as campaigns of their own](futures.md)
- [Bids as they will run and cost](bids-as-claimed.md)
- [Counting each switch's own cages](counting-each-switch-s-cages.md)
- [Pipeline schedules, uneven experts and memory](schedules-and-memory.md)
- [Each wiring in its best layout](layouts.md)
- [Unlike tenants, above both simulators](tenants.md)
- [Trying any outage](outages.md)
- [Flapping links, and dead ones simulated for finalists](flaps.md)
- [Judging fronts by fresh scores](fresh-scores.md)
- [Old disks, after every history of changing the nodes](every-history-of-the-nodes.md)
- [Fingerprints of commits](fingerprints-of-commits.md)
- [Four assumptions about etcd](assumptions-about-etcd.md)
- [Gradients chunk by chunk](gradients-by-chunk.md)
- [NCCL's algorithms and latency, and rings over long links](collective-latency.md)
- [Published measurements that test the network](published-network-runs.md)
- [Telling latency from bandwidth in a ring test](latency-or-bandwidth.md)
- [A search that carries on until it has settled](until-settled.md)
- [How much of a front is missing](missing-share.md)
- [What the search misses under the model of 0.8.0](joined-rails.md)
- [One table of moves, and the origins that pay](moves.md)
- [Spreading the search's tries along the front](even-effort.md)
- [Folders for the programs, and tests on every core](folders-and-tests.md)
- [Spraying by the capacity ahead](spraying-by-the-capacity-ahead.md)
- [DeepEP's own number of flows](deepep-s-flows.md)
- [Failover and relays as stock software has them](stock-failover.md)
- [A pick that is several unconnected networks](unconnected-networks.md)
- [Saving orders, and picking by them](saved-orders.md)
- [Only cursors resume a read](only-cursors.md)
- [A plain manual, and why it is no shorter](a-plain-manual.md)
- [Checking 0.8.0's promises, and again after its last fixes](checks-of-0.8.0.md)
- [Prices and orders by a solver](orders-by-a-solver.md)
- [Orders that keep their floor](orders-that-keep-their-floor.md)
- [The screen's step as a fluid](fluid-step.md)
- [Cheaper bounds and screens](cheaper-screens.md)
- [Fewer loads in a screen, and why no more](fewer-loads.md)
- [Scattered stages that drift apart, and other terms that the screen lacked](drifting-stages.md)
- [Four errors of the screen that searches had found](what-searches-exploit.md)

## The decisions of 0.7.0

- [Checking 0.7.0's promises, and what its fixes cost](checks-of-0.7.0.md)
- [Islands, aligned leaves and a bolder surrogate](finding-families.md)
- [A verdict on the returned front](verdict.md)
- [Fronts and picks on whole budgets](whole-budgets.md)
- [Breeding on screens that the re-checks have corrected](corrected-screens.md)
- [Re-checking until the fine front stops gaining](re-checking-to-the-end.md)
- [Scouts and likely challengers](scouts.md)
- [Keeping what was stated apart from what was derived](stated-and-derived.md)
- [Choosing parts by their orders](tender.md)
- [Simulating the test that was run](the-run-that-was-measured.md)
- [Settling the manual's contradictions and dropped promises](contradictions-settled.md)

## The decisions of 0.6.0

- [The figures of 0.6.0](figures-of-0.6.0.md)
- [Allowances of counted work](allowances.md)
- [Bounds first](bounds-first.md)
- [Bounds in the log](bounds-in-the-log.md)
- [A budget for re-checks](budget-of-re-checks.md)
- [A second pass over building, keying and pricing](building-again.md)
- [Calibration on measurements](calibration.md)
- [Re-checking for the buyer's question](challengers.md)
- [Changes on slow disks](changes-on-slow-disks.md)
- [Checking what is saved](checking-what-is-saved.md)
- [Checking 0.6.0's promises from outside](checks-of-0.6.0.md)
- [Closing the last losses, and freezing recovery](closing-the-last-losses.md)
- [Composition, and a local search that shares its budget among niches](composition.md)
- [The traffic of current models](current-models.md)
- [Cursors: naming a prefix by its digest](cursors.md)
- [Dividing a search](dividing-a-search.md)
- [One learner for a divided search](one-learner.md)
- [The drained placement](drained-placement.md)
- [A campaign's start and end](ending-a-campaign.md)
- [A worker's time outside tasks, and a re-check's critical path](evaluators-time.md)
- [An explicit reading of a vendor's file](explicit-reading.md)
- [Failing over with the election](failing-over-with-the-election.md)
- [Flow control between workers and servers](flow-control.md)
- [Forecasting a screen's work](forecast-of-work.md)
- [Why the screen and the fine stage differ on the ten fronts](gaps-on-the-fronts.md)
- [A cluster that is built in phases](growth.md)
- [Heartbeats need a quorum](heartbeats-need-a-quorum.md)
- [Held asks, batches, and 200 campaigns](held-asks.md)
- [How the all-reduce holds up the sends in a pass](held-up-sends.md)
- [An island for each kind of structure](islands.md)
- [Checking 0.6.0's promises after its last fixes](last-check-of-0.6.0.md)
- [Why the last screens took seconds](last-screens.md)
- [Limits of a search, and its progress](limits-of-a-search.md)
- [Marking before acknowledging](marking-before-acknowledging.md)
- [A model from its config.json](models-from-configs.md)
- [Where a final score's draws go](noisy-finalists.md)
- [An agent weighed every offer against every job](offers-times-jobs.md)
- [Offers that compete in one campaign](offers.md)
- [One release at a time](one-release-at-a-time.md)
- [Bounds that no screen dominates](open-bounds.md)
- [A link as an assembly of parts](parts.md)
- [Plain traffic](plain-traffic.md)
- [Pairing a NIC's ports by position](ports-by-position.md)
- [A surrogate, redesigns, and a bonus for untried shapes](preselection.md)
- [The price of work](price-of-work.md)
- [Candidates by need, and moves that are paying](supply-by-need.md)
- [Sweeping the front, and correcting the surrogate by a candidate's mother](sweeping-the-front.md)
- [Stock optimisers at equal processor time](stock-optimisers.md)
- [Proposing on workers](proposing-on-workers.md)
- [A later question on a page](questions-on-a-page.md)
- [Reads that take no sync](quorum-reads.md)
- [Alike rails, and a second guess at the worst leaf](rails-and-guesses.md)
- [Re-checks of the heavy teams' own wirings](re-checks-of-forwarding-wirings.md)
- [Reducing within and between servers at once, over two flows a pair](reducing-at-once.md)
- [Regret, after stand-ins and later waves](regret.md)
- [Frames, calls and timers](results-in-bulk.md)
- [Routing few loads, and adding up the rest](shared-loads.md)
- [Workers on shared pools, and nodes that reboot in turn](shared-pools.md)
- [Why a long score used four cores](short-rounds.md)
- [Shortening the manual](shortening-the-manual.md)
- [Placing a wiring on a site](site.md)
- [Why final replays run too fast, and their checks](stragglers.md)
- [The chain after the last screen](the-chain-after-the-last-screen.md)
- [Trusting workers, and nodes' disks](trusting-workers.md)
- [A quick fine stage, and a final stage for the few](two-levels-of-re-check.md)
- [Weighing a re-check by overpay](weighing-overpay.md)
- [What a call to the store costs](what-a-call-costs.md)
- [Where a search's evaluations spend their time](where-a-screen-s-time-goes.md)
- [Two places where the screen and the fine stage differed](where-the-stages-differed.md)
- [The whole job, with bounds and allowances](whole-job-with-bounds.md)
- [Yielding the lead for a slow link](yielding-the-lead.md)
- [Where a restart's time goes on starved cores](restarts-on-starved-cores.md)

## Earlier decisions

Some of these have since been replaced.

- [Callers that never back off](a-crowd-at-the-door.md)
- [A full store](a-full-store.md)
- [A new quote as a first phase](a-new-quote.md)
- [The API, the client and `run`](api-and-client.md)
- [What a screen costs besides its routing](around-the-routing.md)
- [Attacking the model](attacking-the-model.md)
- [Backups that can be trusted](backups.md)
- [Moving batches](batches.md)
- [How the breeder chooses parents and children](breeding.md)
- [Between cheap evaluators and 60 s](busy-cores.md)
- [Whole cages](cages.md)
- [Calling etcd: from its gateway to our own gRPC, and then to grpcio](calling-etcd.md)
- [Reading the campaign file](campaign-file.md)
- [The canonical key](canonical-key.md)
- [The tests on two cores](ci-on-two-cores.md)
- [Climbing from finds](climbing.md)
- [Wirings that are compact from the start](compact-wirings.md)
- [Compiling the kernels once, in parallel](compiling-kernels.md)
- [Context parallelism and sharded weights](context-and-shards.md)
- [Cut-offs when no plane touches every server](cut-off-without-a-spanning-plane.md)
- [What a workload assumes of its software, its racks and its host](default-software.md)
- [Describing and drawing a wiring](describing-a-wiring.md)
- [Looking for wrong answers after the kernels were rewritten](doubting-the-kernels.md)
- [What the searches of 0.3.0 and 0.4.0 found](earlier-searches.md)
- [Three bugs of etcd, and why we did not just ask for a newer one](etcd-bugs.md)
- [The evaluator pool](evaluator-pool.md)
- [Quicker event loops, with every bit kept](event-loops.md)
- [What the exports assume of other tools](export-formats.md)
- [Building wirings in plain numpy](fabric-without-a-compiler.md)
- [Checking the promises from outside](fault-testing.md)
- [Fetching what is lacking](fetching-what-is-lacking.md)
- [The figures of 0.3.0](figures-of-0.3.0.md)
- [The figures of 0.4.0](figures-of-0.4.0.md)
- [A whole step, event by event, in seconds](fine-stage.md)
- [The floor plan, and pricing a result again](floor-plan-and-prices.md)
- [Partly filled groups, and what a tier is](genome-geometry.md)
- [Which genomes the search may propose](genome-space.md)
- [Giving dear wirings up early](giving-up-early.md)
- [Glances, and a margin that follows the delay](glances-and-margins.md)
- [Handing tasks back](handing-tasks-back.md)
- [Max-min rates, mended rather than solved again](incremental-max-min.md)
- [Joining on a node's own data](joining-on-old-data.md)
- [Keeping a member's identity](keeping-a-member-s-identity.md)
- [Did the quicker kernels keep every bit?](keeping-the-bits.md)
- [Commits that land late or twice](late-commits.md)
- [The log's layout](log-layout.md)
- [Long tasks](long-tasks.md)
- [Deadlock as a limit](lossless-classes.md)
- [Missed families at 16,384 GPUs, and what `settled` may mean](missed-families.md)
- [When a member may vote](old-and-empty-disks.md)
- [Old revisions, old log files and the old part of a log](old-data.md)
- [Campaigns of an older simulator](older-simulators.md)
- [One busy breeder](one-busy-breeder.md)
- [One recommendation, made once](one-recommendation.md)
- [Slowing down instead of stalling](overload.md)
- [What ns-3 should stand for](packet-reference.md)
- [One report in three places](pages.md)
- [Why nothing beats ZCube at 16,384 GPUs](past-zcube.md)
- [Long work is pieces](pieces.md)
- [Drawing the front without a plotting library](plot-library.md)
- [Positions after a restore](positions-after-a-restore.md)
- [Losing power on one machine](power-loss-on-one-machine.md)
- [A node gives up its data only on proof](proof-before-a-fetch.md)
- [Holding the model against what others published](published-findings.md)
- [Finding the front sooner](quicker-start.md)
- [Textbook designs for racks, and one protocol a wiring](racks-and-protocols.md)
- [Reading a cable list without misreading it](reading-cable-lists.md)
- [Reading a file on evidence](reading-on-evidence.md)
- [Reading a vendor's file](reading-vendors-files.md)
- [Reads](reads.md)
- [A re-check in two fifths of the time](rebuilding-the-fine-stage.md)
- [What to re-check, and when](recheck-policy.md)
- [Re-checks in waves](recheck-waves.md)
- [Recommending one wiring](recommendation.md)
- [Bringing a node back at peak load](rejoining-under-load.md)
- [Every flow its own rate, at 16,384 GPUs](replaying-hot-spots.md)
- [Applying a request once, and checking its token when it does](requests-once.md)
- [Where the manual promised less than the requirements, or contradicted itself](requirements-and-the-manual.md)
- [Reviewing the fetch](reviewing-the-fetch.md)
- [Routing a re-check's flows with less work for each](routing-flows.md)
- [Routing rules](routing.md)
- [Two wrong answers that small tests let through](screen-bugs.md)
- [Three doubts about the screen](screen-checks.md)
- [Where a process's memory went](screen-memory.md)
- [The screen on all ten teams](screen-on-ten-teams.md)
- [The screen's overheads, and the last of its memory](screen-overheads.md)
- [Rebuilding the screen's engine](screen-rebuilt.md)
- [Making the screen fast](screen-speed.md)
- [Whose pace a pipeline stage has](screen-stages.md)
- [The service's bottlenecks, in turn](service-bottlenecks.md)
- [Simulating the service](service-simulation.md)
- [What a max-min share belongs to](sharing-between-transfers.md)
- [Choosing finalists](shortlist.md)
- [Wirings that are too slow to screen](slow-wirings.md)
- [Who pays for spare time](spare-time.md)
- [Spreading and failures on uneven wirings](spreading-and-failures.md)
- [Making the screen agree with the fine stage](staggered-stages.md)
- [One graph for a step](step-graph.md)
- [The store: etcd and SQLite behind one small contract](store.md)
- [One stuck wiring](stuck-wirings.md)
- [Taking over a search](taking-over-a-search.md)
- [Tests that failed by chance](tests-that-failed-by-chance.md)
- [The last checks of 0.5.0](the-last-checks.md)
- [The time of a campaign, measured twice](time-of-a-campaign.md)
- [Every answer rests on two copies](two-copies.md)
- [How many NICs an all-reduce uses when servers hold unequal parts of a group](unequal-servers.md)
- [Verdicts that the scores support](verdicts.md)
- [What a command may replace](what-a-command-may-replace.md)
- [The whole job, one bottleneck at a time](whole-job.md)
- [The worker protocol](worker-protocol.md)
- [One workload model for both stages](workload-model.md)

## Limits that no fix can lift

- [A node rolled back with its memory passes as current](bugs/rolled-back-machine-passes-as-current.md)
- [A removed node and two old disks go on as an earlier cluster](bugs/removed-node-revives-old-members.md)
- [A backup of two stores that dispute a value's owner cannot decide](bugs/disputed-owner-stays-undecided.md)
- [An operator's folder that is rolled back founds an old backup again](bugs/rolled-back-operator-founds-again.md)
- [0.6.0 backs up a newer disk](bugs/old-release-reads-a-newer-disk.md)
- [A removed node's key works at a node that was away](bugs/removed-key-keeps-its-connections.md)
- [A put-off report dies if its worker and its breeder both do before it is stored](bugs/put-off-dies-with-its-worker-and-breeder.md)
- [Old certificates keep their dates](bugs/old-certificates-keep-their-dates.md)
- [A rare wiring that the screen underrates may not be re-checked](bugs/fine-front-lacks-screened-wirings.md)

## Fixed bugs

### Lost data

- [A node that was last after an outage fetched a changed key that its log had whole](bugs/late-witness-fetches-the-damage.md)
- [A copy's mark made a late witness keep a write that was never committed](bugs/copy-vouches-for-a-replaced-write.md)
- [`POST …/archive` dropped the results for a position that this cluster never gave out](bugs/archive-accepts-unknown-position.md)
- [Archiving dropped bounds that a script had not copied](bugs/archive-drops-uncopied-bounds.md)
- [`archive` reported success though its file lacked the newest results](bugs/archive-succeeds-without-newest.md)
- [A backup took one node's damaged record unchecked, and replaced a good backup](bugs/backup-copies-one-nodes-damage.md)
- [A backup replaces the only backup of another cluster](bugs/backup-replaces-another-clusters.md)
- [The first backup after an upgrade replaced the only way back](bugs/backup-replaces-the-way-back.md)
- [A backup replaces the last copy of what an old disk forgot](bugs/backup-replaces-what-an-old-disk-forgot.md)
- [After a loss of power, a lagging node copies a changed place in the log](bugs/changed-place-is-copied-to-a-lagging-node.md)
- [Of five nodes, three copies of one damaged store can outvote the whole one](bugs/copies-confirm-each-other.md)
- [A node with one changed bit acknowledges results that no other has](bugs/damaged-assignment-loses-results.md)
- [A damaged key on one node gets results overwritten on all](bugs/damaged-key-overwrites-results.md)
- [Deleting a campaign from a full store takes a cancelled quote's names with it](bugs/deleting-in-a-full-store-loses-names.md)
- [`backup --from-disk` calls a disk empty if its node was fetching](bugs/disk-in-a-fetch-is-called-empty.md)
- [The backup of a dispute can give a record its older value, or another record's](bugs/disputed-key-restores-an-older-value.md)
- [Damage that no checksum covers wins if a second node fetches it first](bugs/fetched-damage-outvotes-the-whole-copy.md)
- [A node that took a peer's log could be elected by the members of long ago](bugs/filled-log-elects-by-old-members.md)
- [An old disk could have forgotten a vote, so two leaders could share a term](bugs/forgotten-vote.md)
- [`cluster backup --from-disk` left out acknowledged results that the same disk held](bugs/from-disk-drops-the-raft-log.md)
- [`--from-disk` on a running node replaced a good backup with one that could not be restored](bugs/from-disk-of-running-node-destroys-backup.md)
- [`--from-disk` took another cluster's store, and labelled it as this one's](bugs/from-disk-takes-wrong-cluster.md)
- [The first node of a grown cluster founded it afresh, and the others wiped their stores](bugs/grown-node-founds-again.md)
- [A role that damage hides is lost by each node that fetches from there](bugs/hidden-role-is-copied.md)
- [After a loss of power, a lagging node can still side with a damaged one](bugs/lagging-node-can-side-with-a-damaged-one.md)
- [Damage that no checksum covers wins if the leader sends its copy first](bugs/leader-s-copy-spreads-its-damage.md)
- [A lone node served from an old copy of its data, and gave the lost positions again](bugs/lone-node-reuses-positions.md)
- [A lone node takes a zeroed sector in its log for the end](bugs/lone-node-serves-less-after-a-hole-in-its-log.md)
- [With `/dev/shm` full, the proof of a disk stopped advancing, and would have passed an old one](bugs/mark-left-behind.md)
- [The only whole store is given up for a leader's damage and its copy](bugs/marked-whole-store-gives-way-to-a-copy.md)
- [`node --data DIR` deleted a folder named `etcd` that was not its own](bugs/node-deletes-foreign-etcd-folder.md)
- [A client of 0.4.0 archives a newer campaign without one of its fields](bugs/old-client-archives-without-a-field.md)
- [A client of 0.4.0 archived a new campaign without its results' new field](bugs/old-client-archives-without-new-fields.md)
- [A node on an old disk voted by the members on that disk](bugs/old-disk-votes-by-its-old-members.md)
- [After an ordinary rejoin, one old disk became the cluster's truth](bugs/old-disk-wins-after-a-rejoin.md)
- [After growing from one node to three, one old disk became the cluster's truth](bugs/old-disk-wins-after-growing.md)
- [During an upgrade, servers of 0.4.0 save a new campaign's results without one of their fields](bugs/old-server-saves-without-a-field.md)
- [After `cluster replace` during a rejoin, one node of three acknowledged results alone](bugs/one-of-three-acknowledges.md)
- [An export to standard output replaces the file behind it](bugs/out-to-stdout-replaces-the-file.md)
- [After a loss of power, one changed bit on one disk reaches all three nodes](bugs/outage-spreads-one-disk-s-damage.md)
- [A new quote that is made during an upgrade can lose the earlier quote's names](bugs/quote-loses-names-in-an-upgrade.md)
- [`run` deleted a damaged SQLite log that could hold the only copy of saved results](bugs/refused-folder-loses-its-log.md)
- [Two `cluster replace` in a row left one voter](bugs/replace-twice-leaves-one-voter.md)
- [A restored cluster relayed requests to the old cluster's servers](bugs/restored-cluster-relays-to-old.md)
- [`run` resumed without saved results when one bit of SQLite's log was damaged](bugs/run-resumes-without-saved-results.md)
- [With all its disks replaced, a restored cluster can come back as itself, on the old backup](bugs/seed-afresh-after-lost-disks.md)
- [A restored cluster's seed started it afresh, and the nodes that held the results gave them up](bugs/seed-starts-cluster-afresh.md)
- [A disk rolled back to a snapshot of its last 0.1 s passes as current](bugs/snapshot-of-the-last-moment-passes.md)
- [With etcd 3.5 or 3.6, a sound store's place is set back too far](bugs/sound-place-is-set-back-too-far.md)
- [A node that had stalled gives up the only whole store for a leader's damage and its copy](bugs/stalled-node-gives-up-the-only-whole-store.md)
- [`cluster trust` of a node that is alone is accepted, and later lets an old disk in](bugs/trust-of-a-running-node-needs-no-majority.md)
- [`cluster trust` started a disk that the node could know was old](bugs/trust-starts-a-disk-known-to-be-old.md)
- [In a cluster of five, two nodes alone acknowledged results](bugs/two-of-five-acknowledge.md)
- [Five nodes can lose results to two old disks, if the node that has them boots late](bugs/two-old-disks-outvote-a-late-node.md)
- [What a node fetched from one peer alone could outvote the whole store](bugs/unchecked-fetch-outvotes-the-whole-store.md)
- [`cluster up` on a copy of a running cluster's folder succeeded, and handed over the original](bugs/up-on-a-copy-runs-the-original.md)
- [A fetched store skips the saved writes before a brief alarm](bugs/fetched-store-skips-saved-writes.md)
- [The first node of a grown cluster serves alone on a disk from before it grew](bugs/grown-cluster-s-first-disk-serves-alone.md)
- [After a wrong `trust`, the only holder of the last write rejoins and drops it](bugs/last-holder-drops-the-last-write.md)
- [After a correct `trust`, a node advises restoring its outdated disk](bugs/unsaved-write-is-called-saved.md)
- [A proposal that was confirmed during `archive` was not in the archive](bugs/archive-misses-a-confirmed-proposal.md)
- [A closed campaign confirmed a proposal that it did not list](bugs/closed-campaign-confirms-an-unlisted-proposal.md)
- [One changed bit in a node's name retires or replaces another node](bugs/changed-name-retires-another-node.md)
- [After a `trust`, a damaged node fetches over the only copy](bugs/damaged-node-fetches-over-the-only-copy.md)
- [An evaluation's `Idempotency-Key` was not held against its details](bugs/evaluations-key-ignores-other-details.md)
- [An export for NetBox replaced a vendor's `cables.csv`](bugs/export-replaces-a-vendors-cables.md)
- [`export` replaces files that it has just read](bugs/export-replaces-what-it-read.md)
- [A cluster that grew to five while a node was down goes on as the old three](bugs/growth-that-a-node-missed-forks.md)
- [`cluster init` writes over a `client.env`, and the token in it](bugs/new-cluster-replaces-client-env.md)
- [After an upgrade, a quote with offers dropped users' wirings or their names](bugs/old-wirings-vanish-under-offers.md)
- [One failed read condemns a sound store for good](bugs/one-failed-read-condemns-a-store.md)
- [Writes that a full store refused are applied at the next start, and saved results are lost](bugs/refused-writes-are-replayed-after-a-full-disk.md)
- [A safe copy of a restored cluster's folder founds the old backup again](bugs/safe-copy-founds-an-old-backup-again.md)
- [After a second, wrong `trust`, a returning node deletes the only copy of saved results](bugs/second-trust-reuses-an-era.md)
- [After a wrong `trust`, a snapshot let the only holder of the last writes drop them](bugs/snapshot-hides-where-an-era-began.md)
- [After a wrong `trust` of a former leader, the only holder of later writes deletes them](bugs/stranded-writes-hide-a-fork.md)
- [`cluster trust` covers disks that come later, and can exit with 0 having done nothing](bugs/trust-covers-a-disk-swapped-in-later.md)
- [Two changes of members within 0.1 s escape the marks](bugs/two-quick-changes-escape-the-marks.md)
- [An era that a node does not remember hides a fork](bugs/unremembered-era-hides-a-fork.md)
- [A confirmed check of a proposal's counts was dropped when clocks differed](bugs/wrong-clock-drops-a-proposals-check.md)
- [After a wrong `trust` in a full store, the node that stays out soon deletes its copy](bugs/wrong-trust-in-a-full-store-drops-the-last-copy.md)

### Wrong answers

- [A damaged campaign's counts went back](bugs/damaged-campaign-s-counts-go-back.md)
- [The screen gave every stage the latency of one stage's long route](bugs/one-stages-long-route-slows-every-stage.md)
- [An order had too few shuffles to be cabled, and straight trunks were billed as shuffles](bugs/shuffles-were-counted-without-their-legs.md)
- [Co-packaged optics failed more often than identical pluggable ones](bugs/built-in-optics-counted-by-the-link.md)
- [The screen takes a stage's chunks as one exchange](bugs/screen-takes-chunks-as-one-exchange.md)
- [A few bills of hard quotes were not the cheapest](bugs/a-few-bills-are-not-the-cheapest.md)
- [Under `max_watts`, a plain quote bought the cool model for every switch](bugs/power-limit-cooled-every-switch.md)
- [One figure had different values in different views](bugs/figures-differed-between-views.md)
- [`can-stop` let the leader stop though Raft could not pass between the others](bugs/can-stop-overlooks-raft-s-streams.md)
- [`replace` said "one node short" with two nodes dead](bugs/replace-miscounts-the-missing-nodes.md)
- [Like links all get twin modules, where a few would do](bugs/like-links-share-one-module.md)
- [A plain list's `spine[01-04]` or `unused` became one switch](bugs/lone-name-became-one-switch.md)
- [The pick of an older simulator's campaign was called settled](bugs/old-pick-called-settled.md)
- [A `settled` front missed the aims at its cheap end](bugs/settled-front-misses-its-cheap-end.md)
- [A page and a command gave two provisional picks for one question](bugs/page-and-command-pick-differently.md)
- [A cluster that is down to its first node takes bare positions from before a `trust`](bugs/lone-again-takes-doubted-positions.md)
- [A new quote kept each phase's old power](bugs/a-new-quote-kept-the-phases-old-power.md)
- [The textbook Clos for 31 servers had 31 spines](bugs/a-part-filled-unit-took-31-spines.md)
- [A rack's loss seemed to cut off fewer GPUs than one of its leaves](bugs/a-rack-seemed-to-cut-off-less-than-its-leaf.md)
- [A revised file inherits answers that nobody gave](bugs/a-revision-inherits-answers-that-nobody-gave.md)
- [A row is taken for one cable where only its language or its order says otherwise](bugs/a-row-s-number-of-cables-is-guessed.md)
- [A slower part beside a stated speed is not noticed](bugs/a-slower-part-is-not-noticed.md)
- [A wiring was refused although a dearer switch fitted the racks](bugs/a-switch-that-fits-the-racks-was-not-tried.md)
- [A server rack with no servers yet was listed as a network rack](bugs/an-empty-server-rack-was-listed-as-a-network-rack.md)
- [An unchecked list displaces the contenders](bugs/an-unchecked-list-displaces-the-contenders.md)
- [An unchecked list takes a searched wiring's praise](bugs/an-unchecked-list-takes-a-searched-wiring-s-praise.md)
- [Archiving on a service drops a pick that is off the front](bugs/archiving-drops-a-pick-off-the-front.md)
- [`audit` let one offer's screen answer for another's bound](bugs/audit-beats-a-bound-with-another-offer.md)
- [An audit passes a damaged archive](bugs/audit-passes-a-damaged-archive.md)
- [A sound workbook with bands or a filter is refused, and a filter hides that rows are struck out](bugs/banded-or-filtered-workbooks-are-refused.md)
- [Under a limit, a bare textbook name stands for a variant](bugs/bare-name-means-shared-or-packed.md)
- [A proposal that screened wirings beat is called the better buy](bugs/beaten-proposal-called-the-better-buy.md)
- [A blank field beside `<<` cancels the merged value](bugs/blank-field-cancels-a-merge.md)
- [A cable listed from both ends counts twice if its ports are spelt in two ways](bugs/both-ends-count-twice.md)
- [The mapping that is offered puts PCI addresses out of order](bugs/bus-addresses-offered-out-of-order.md)
- [A sheet's first cable is taken for its header](bugs/cable-row-taken-as-header.md)
- [A cage's speed was still taken for each of its lanes](bugs/cage-speed-taken-for-each-lane.md)
- [A cancel brings back a reuse that was over](bugs/cancel-brings-back-a-reuse-that-is-over.md)
- [A cancel can make a new quote say that a user's wiring is left out](bugs/cancel-says-a-seed-is-left-out.md)
- [A cancelled campaign is said to be reading its results, or trying tasks again](bugs/cancelled-campaign-said-to-be-at-work.md)
- [A changed bit in `node.json` gives a node other settings](bugs/changed-bit-in-node-json.md)
- [After a loss of power, a lagging node copies a changed note of compaction](bugs/changed-compaction-is-copied-to-a-lagging-node.md)
- [After a loss of power, a changed last revision outvotes the sound node](bugs/changed-last-revision-outvotes-the-sound-node.md)
- [Time lost to failures counts copper where the bill buys optics](bugs/cheap-optics-counted-as-copper.md)
- [`check` lists rails on which a drained job has no route](bugs/check-lists-rails-that-a-drained-job-cannot-use.md)
- [After `cluster trust` of an old disk, a client's front kept results that were not saved](bugs/client-keeps-lost-results.md)
- [The Python client crashes on numpy's numbers, and reads a misspelt stage as empty](bugs/client-refuses-numpy-and-takes-any-stage.md)
- [`Client.submit` turns NaN into a blank field](bugs/client-sends-nan-as-a-blank.md)
- [A lost first spine and optional spines were read, and plain bills were refused](bugs/codes-and-bills-were-misjudged.md)
- [Traffic within servers is booked as computation](bugs/compute-includes-tensor-traffic.md)
- [A table pasted twice, or a later set of spines, was bought](bugs/copies-and-further-spines-were-bought.md)
- [With a tight `max_cost` a campaign ended `exhausted` and empty, though wirings fit](bugs/cost-cap-exhausted-and-empty.md)
- [A total on a cover is missed, and a model is taken for a count](bugs/counts-in-titles-misjudged.md)
- [A node that dies as a full store gets room again differs for good](bugs/crash-as-room-returns-diverges.md)
- [A campaign sent as a gzip file that is cut short is accepted, without its last fields](bugs/cut-gzip-body-accepted.md)
- [A run's folder whose results were cut short is read as whole](bugs/cut-results-read-as-whole.md)
- [A rejoining node takes a voter's damage, and blames the sound voter](bugs/damage-spreads.md)
- [A damaged kernel cache gets sound wirings saved as failed](bugs/damaged-kernel-fails-sound-wirings.md)
- [A damaged key on one node hides a third of a campaign's results](bugs/damaged-key-hides-results.md)
- [A run of GPUs with no live port all borrow one neighbour's](bugs/dead-gpus-all-borrow-one-port.md)
- [Under `max_watts`, a dear protocol on offer could raise a bill](bugs/dear-protocol-hides-cooler-parts.md)
- [A filter with a decimal comma is read as a thousand times its figure](bugs/decimal-comma-in-a-filter.md)
- [After a wrong `cluster trust`, a deposed leader's last writes take positions that were given out](bugs/deposed-leader-reuses-a-position-after-trust.md)
- [A switch with and without its domain is bought twice](bugs/domain-name-makes-a-second-switch.md)
- [DOT's invisible edges are bought, and an edge's count is ignored](bugs/dot-layout-edges-become-cables.md)
- [An edge's speed in DOT is ignored](bugs/dot-speed-ignored.md)
- [An extended campaign's duration includes the time that it lay ended](bugs/duration-includes-idle-time.md)
- [An edited export was scored as it had been, or lost its ranks](bugs/edited-export-keeps-its-ranks.md)
- [The links' efficiency was fitted to tests that the links did not limit](bugs/efficiency-fitted-to-another-bottleneck.md)
- [One empty seed gave a restored cluster whose nodes held different stores](bugs/empty-seed-diverges.md)
- [A thin link between the first and last stages made the screen 4% faster](bugs/end-stages-thin-link-speeds-up-the-others.md)
- [Results change their positions after a reboot on a full disk](bugs/era-in-a-full-store-moves-positions.md)
- [After a clock has gone back once, later eras take positions past 2^53](bugs/eras-after-a-clock-step-outgrow-javascript.md)
- [The JSON of an exhausted campaign says to search longer](bugs/exhausted-campaign-said-to-be-moving.md)
- [A resumed or slightly extended search says `too_short`](bugs/successor-forgets-what-was-tried.md)
- [An extended campaign says `settled` while it runs, or once it is cancelled](bugs/extension-says-settled-while-it-runs.md)
- [Exports cable some GPUs' ports into the wrong plane](bugs/export-crosses-the-planes.md)
- [`export` orders a wiring on which the job has no route](bugs/export-orders-a-wiring-with-no-route.md)
- [`export recommended` bills another wiring than `shortlist` picked](bugs/export-recommended-breaks-the-budget.md)
- [An export replaces a site's names and says nothing](bugs/export-replaces-site-ports.md)
- [An export puts 18 cables in one port](bugs/export-uses-one-port-many-times.md)
- [While a run was extended, `audit` failed it and `results` silently gave only the old ones](bugs/extended-run-fails-its-audit.md)
- [All uplinks are dropped for one word](bugs/fabric-links-dropped-as-management.md)
- [A failed formula's mark is bought as a switch](bugs/failed-formula-becomes-a-switch.md)
- [One failed switch has two fine times, by whether the screen ranks it worst](bugs/failure-s-time-depends-on-its-rank.md)
- [A family's name exports another build than the one shown under it](bugs/family-name-is-not-the-build-shown.md)
- [Under `fsdp`, GPUs that are twice as fast make the step 7% longer](bugs/faster-gpus-lengthen-the-step.md)
- [Links without which a job has no route count as no stop](bugs/fatal-links-counted-as-survivable.md)
- [A filter on a page hides the warning that a screened proposal is the better buy](bugs/filtered-page-hides-a-better-proposal.md)
- [An opened pick under a filter is replaced with no notice](bugs/filtered-pick-is-replaced-in-silence.md)
- [One team's filters are there for the next](bugs/filters-outlast-signing-out.md)
- [`--stage final` picks among other questions' finalists, with no warning](bugs/final-stage-picks-among-old-finalists.md)
- [A fine step can be 3% off, with a saved error of 0.5%](bugs/two-scattered-draws-agree.md)
- [Fine steps of wirings that route alike are 2.2% apart, each with an error of 0.09%](bugs/fine-error-is-understated.md)
- [Firmness keeps a pick that would break the buyer's filter](bugs/firmness-forgets-the-filter.md)
- [Firmness names a better wiring in a case that changes no score](bugs/firmness-invents-a-better-wiring.md)
- ["How firm is it?" could change the knee in a case that slows all wirings alike](bugs/firmness-rescales-the-error.md)
- [One flipped bit in the kernel cache gets wrong scores saved](bugs/flipped-kernel-bit-saves-wrong-scores.md)
- [After `cluster trust` of an old disk, a returning node served a store of its own](bugs/follower-keeps-lost-results.md)
- [Forked processes that share a client get each other's answers](bugs/forked-client-swaps-answers.md)
- [A backup of a deposed leader's disk gives positions again](bugs/from-disk-reuses-positions.md)
- [GB/s is read as Gb/s](bugs/gigabytes-read-as-gigabits.md)
- [A search gives a wiring up by a margin that is smaller than the gap between the stages](bugs/given-up-within-the-gap.md)
- [A stalled disk gets a sound wiring saved as failed](bugs/hang-limit-fails-sound-wiring.md)
- [A server that wakes from a pause passes a health check without a majority](bugs/health-passes-after-a-pause.md)
- [A host in two letter cases is exported as two](bugs/host-in-two-cases-exported-twice.md)
- [A device's pattern in `ignore` drops other devices' cables](bugs/ignore-pattern-matches-ports.md)
- [An indented `strict graph` loses parallel cables](bugs/indented-strict-dot-loses-cables.md)
- [An interrupted `score FOLDER` left fronts that covered results the folder lacked, under `done`](bugs/interrupted-score-leaves-folder-wrong.md)
- [A list that has lost rows of the job's own GPUs passes](bugs/job-runs-on-uncabled-gpus.md)
- [An Idempotency-Key that is sent again with another `from` is accepted, and changes the first campaign](bugs/key-ignores-the-earlier-campaign.md)
- [Without a GPU price, the pick is dearer, slower and stops the job too](bugs/knee-is-dominated-in-effect.md)
- [The four lanes of a link are read as four links](bugs/lanes-read-as-links.md)
- [A score that ends late changes another campaign's page](bugs/late-score-changes-another-page.md)
- [A saved wiring trains for less than the pick](bugs/least-training-cost-is-off-the-front.md)
- [A larger cluster's leaves are ranked as hosts](bugs/leaves-ranked-as-hosts.md)
- [A bill had half modules, two media in one cage, and bare fibres on pluggable switches](bugs/links-were-fractions-of-parts.md)
- [The list does not count the results of a queued campaign](bugs/list-misses-a-queued-campaigns-results.md)
- [A spine that is listed, but whose rows are lost, passes](bugs/listed-spine-without-rows-passes.md)
- [Bonds and subinterfaces are bought as cables](bugs/logical-links-count-as-cables.md)
- [A lone node starts on a store whose revisions jump, or whose role is garbled](bugs/lone-node-does-not-check-its-tables.md)
- [A lone node gives a key that changes as it runs, until it next looks](bugs/lone-node-gives-a-changed-key-for-a-while.md)
- [A lone node gave a changed position or key as if it were right](bugs/lone-node-misses-a-changed-position.md)
- [A lone node believes a key that changes between a crash and its next start, if it was written just before](bugs/lone-node-s-last-keys-have-no-note.md)
- [One step of over 60 s gets a sound wiring saved as failed](bugs/long-step-fails-sound-wiring.md)
- [A list that has lost rows is priced too low](bugs/lost-rows-are-not-missed.md)
- [One missing cable makes resilience count all 256 GPUs as cut off, where 8 are](bugs/lost-servers-overcounted.md)
- [A management host is scored as a GPU server](bugs/manager-becomes-rank-zero.md)
- [A mapping that ends in `.yml` is ignored](bugs/mapping-yml-ignored.md)
- [Further parallel cables are bought, though the file sets them apart](bugs/marked-parallel-cables-are-bought.md)
- [A bundle's quantity is applied to each of its rows](bugs/merged-quantity-multiplies.md)
- [The mapping that is offered for a missing tray shifts the racks](bugs/missing-tray-shifts-racks.md)
- [The most resilient finalist is paid for a lead that is only noise](bugs/most-resilient-ignores-the-error.md)
- [Spines that had one name in two planes or pods were read as one](bugs/name-in-two-planes-is-one-switch.md)
- [Rows under a name that is shown once are dropped](bugs/name-shown-once-drops-rows.md)
- [A campaign that is being deleted lists no proposals, with status 200](bugs/names-read-beside-a-delete-are-missing.md)
- [Hosts' names that mix the pods give the ranks](bugs/names-that-mix-pods-give-the-ranks.md)
- [A wiring that barely beats a proposal hides a much cheaper one that ties](bugs/narrow-win-hides-a-cheaper-tie.md)
- [Rows of nccl-tests were missed if other output parted them](bugs/nccl-rows-parted-by-other-output.md)
- [A leader's copy that the majority needs confirms the leader's damage](bugs/needed-copy-confirms-the-leader-s-damage.md)
- [The NetBox and DOT exports read back as another wiring](bugs/netbox-reads-back-as-another-wiring.md)
- [A round trip through NetBox loses ranks and spoils names](bugs/netbox-round-trip-loses-ranks.md)
- [A new quote drops results that no worker could price again, and says that they no longer fit](bugs/new-quote-drops-what-no-worker-could-price.md)
- [`run --from` took a folder whose store lacked results, and said that all were reused](bugs/new-quote-from-stale-store-says-all-reused.md)
- [A new quote of a campaign that was still moving said `settled`](bugs/new-quote-hides-late-finds.md)
- [A new quote said `settled` after one screen of its own](bugs/new-quote-settled-without-survey.md)
- [NICs are dealt to GPUs in the order of their names](bugs/nics-dealt-in-order-of-names.md)
- [Where final scores are noisy, a lucky finalist becomes the pick](bugs/noisy-finalists-decide-the-pick.md)
- [Lucky seeds clear a proposal with useless cables](bugs/nothing-beats-it-by-noise.md)
- [A quantity in a cell's number format was ignored](bugs/number-format-not-read.md)
- [The mapping that is offered for NICs named by bus address has the wrong order](bugs/offered-nics-in-the-wrong-order.md)
- [The `nics` that a refusal offered put both of a GPU's ports in one plane](bugs/offered-nics-pair-within-a-plane.md)
- [An old run's campaign.json keeps the old defaults in silence](bugs/old-campaign-json-keeps-old-defaults-in-silence.md)
- [A node of 0.4.0 serves in a later era, with no results or wrong positions](bugs/old-node-serves-in-a-later-era.md)
- [Scores that are known to be wrong are shown with no warning](bugs/old-scores-are-not-marked.md)
- [One changed bit shifts the position of every later result](bugs/one-flipped-bit-shifts-all-positions.md)
- [Lost links stop a job in a cluster of one server](bugs/one-server-stops-under-stress.md)
- [Two servers give one version to different pages](bugs/one-version-for-two-pages.md)
- [A summary or a change log adds cables](bugs/other-sheet-adds-cables.md)
- [`--out -` writes a file called `-`, and `--out bom.xlsx` writes CSV](bugs/out-names-that-mislead.md)
- [A tier with a 4:1 leaf is called not oversubscribed](bugs/oversubscription-is-a-mean.md)
- [A page's filter leaves out the wiring whose exact figure was typed](bugs/page-filter-rounds-an-exact-figure.md)
- [A page freezes in silence when a poll gets no answer](bugs/page-freezes-on-a-silent-node.md)
- [Patch panels between hosts and leaves are bought as a tier](bugs/panels-below-the-leaves-are-bought.md)
- [Panels, power strips and management switches are bought](bugs/patch-panel-bought-as-a-switch.md)
- [A finished campaign's pick is called settled after a later proposal](bugs/pick-called-settled-after-a-proposal.md)
- [The pick fits one exact placement](bugs/pick-fits-one-placement.md)
- [A read could be stale just after an election](bugs/poll-ranks-a-later-term-above-a-later-revision.md)
- [A range of ports is one cable](bugs/port-range-read-as-one-cable.md)
- [Of the port keys `400` and `400.00`, the last wins](bugs/port-speed-given-twice.md)
- [A row whose ports stand under other titles was bought as one cable](bugs/ports-under-other-titles.md)
- [Neighbouring GPUs with many sets of cards are priced with like ones](bugs/many-cards-are-chosen-alike.md)
- [A host's connector was put in two shuffles](bugs/connector-in-two-shuffles.md)
- [A filter on the order saw only one order of each wiring](bugs/order-filter-sees-one-order.md)
- [Under a power filter, the pick can miss a better wiring that was only screened](bugs/power-filter-misses-screened-wirings.md)
- [A cheaper, hotter part on offer removed wirings that can keep `max_watts`](bugs/power-limit-refuses-buildable-wirings.md)
- [An offer's cut was wrong where its order mixes NICs](bugs/mixed-nics-skewed-the-cut.md)
- [A small `price_per_watt` is rounded without a word](bugs/price-of-power-is-rounded.md)
- [Prices that are quoted in millions print as 1 and 0](bugs/prices-in-millions-lose-their-figures.md)
- [A quantity in another language, or outside the cells, was ignored](bugs/quantities-in-other-languages.md)
- [A quantity under another name is ignored](bugs/quantity-column-ignored.md)
- [A quantity in a note, a footnote or a comment is ignored](bugs/quantity-in-a-remark-ignored.md)
- [Racks of 72 without a preset lose hosts of eight](bugs/racks-without-a-preset-lose-hosts-of-eight.md)
- [On racks, `rail-only` names two builds](bugs/rail-only-name-hides-the-rack-build.md)
- [A cell that names several switches is bought as one](bugs/range-of-switches-read-as-one.md)
- [A workbook's placeholder zeros are read as quantities](bugs/recalculation-flag-spelled-true.md)
- [Rows that are marked as gone are bought](bugs/removed-rows-are-bought.md)
- [Repacking can hide newer batches from the guard that looks for them](bugs/repacking-hides-newer-batches-from-a-guard.md)
- [`audit --rescore` blamed honest workers once a later question had been settled](bugs/rescoring-blames-honest-challengers.md)
- [The filter that is advised against stops doubles them](bugs/resilience-filter-doubles-stops.md)
- [Under ECMP, fine resilience is far noisier than the report allows for](bugs/resilience-has-no-error.md)
- [`reuse` says that a result no longer fits when a user scored it first](bugs/reuse-gives-the-wrong-reason.md)
- [With one server down, `token revoke` and `delete` report success when they did nothing](bugs/revoke-and-delete-report-false-success.md)
- [A proposal that has both stages' scores is said to have only one's](bugs/scored-proposal-said-to-lack-scores.md)
- [The screen's step is 12% shorter than its own traffic takes to leave one NIC](bugs/screen-step-beats-the-nic.md)
- [Where expert groups span racks, the screen sees a third of what missing trays cost](bugs/screen-underrates-missing-trays.md)
- [A proposal with only screen scores is in no shortlist or report](bugs/screened-proposal-vanishes.md)
- [A sheet with a smaller offer was taken for repeats of the first](bugs/second-offer-taken-for-repeats.md)
- [A second sheet's cables are dropped if their ports are a dash](bugs/second-sheet-loses-equal-rows.md)
- [A step's breakdown shows pipeline sends as data-parallel time](bugs/sends-are-shown-as-gradients.md)
- [The screen makes all-to-alls that never leave a server wait for the fabric](bugs/sends-hold-up-all-to-alls-within-servers.md)
- [Hosts named by serial number are ranked by it](bugs/serial-numbers-taken-as-ranks.md)
- [A pick is called settled on results that its standing never weighed](bugs/settled-vouches-for-other-results.md)
- [One name on a port of every switch is bought as a switch](bugs/shared-name-becomes-a-switch.md)
- [Four digits of a key export another wiring](bugs/short-key-exports-another-wiring.md)
- [A wiring's family says "side links" where it has none](bugs/side-links-that-are-none.md)
- [The SimAI file drops the campaign's GPU, host link and spraying](bugs/simai-file-describes-another-cluster.md)
- [The SimAI export misses two settings](bugs/simai-notes-miss-two-settings.md)
- [A proposal that is exported by its key has other names, in silence](bugs/site-names-lost-by-key.md)
- [A worker with too little memory gets sound wirings saved as failed](bugs/small-worker-saves-failed.md)
- [Rows were bought though they were red among bands, or their text was struck out within the cell](bugs/some-marks-of-removed-rows-are-missed.md)
- [Rules that spare sound files a question let slips pass](bugs/spared-questions-let-slips-pass.md)
- [A list could lack cables of the job's GPUs, and had to have those of its spares](bugs/spares-are-taken-to-be-the-last-gpus.md)
- [A speed in a footnote, a port or a column of units is overruled](bugs/speed-in-a-remark-overruled.md)
- [A lane's or a bundle's speed is taken for the link's](bugs/speed-of-lane-or-bundle-taken-for-link.md)
- [A spine that the file took back was bought](bugs/spine-taken-back-by-other-means.md)
- [A bill of materials with more spines than the rows was not noticed](bugs/spines-in-a-bill-not-counted.md)
- [An export puts copper and optics in one split port](bugs/split-port-mixes-copper-and-optics.md)
- [The screen's step is shorter than its traffic allows where stages share a port or link](bugs/stages-outrun-a-shared-port.md)
- [The screen is up to twice as slow as the fine stage where pipeline stages straddle servers](bugs/stages-that-straddle-servers.md)
- [Columns of GPUs and ranks are ignored](bugs/stated-ranks-overruled.md)
- [A stated speed is taken to be missing](bugs/stated-speed-overruled.md)
- ["On hold" in a column of lengths or owners is passed over](bugs/status-in-a-harmless-column.md)
- [A job's stops include the failures of spare GPUs](bugs/stops-count-the-spares.md)
- [Rows that say Storage are kept](bugs/storage-rows-kept.md)
- [A stored campaign's export numbers some ports anew](bugs/stored-campaign-exports-other-ports.md)
- [Two ditto marks swallow the cable between them](bugs/stray-quotes-swallow-rows.md)
- [The stress test never takes a GPU's only link](bugs/stress-spares-the-last-link.md)
- [Rows that are struck out, hidden or red are bought](bugs/struck-out-rows-are-bought.md)
- [Of two tables side by side, the second is ignored](bugs/table-beside-table-ignored.md)
- [Parts were chosen by their list prices](bugs/terms-did-not-steer-parts.md)
- [A point between thousands is still a decimal point in `--gpu-price` and in JSON text](bugs/thousands-point-in-an-option-or-json-text.md)
- [A point between thousands is read as a decimal point](bugs/thousands-point-read-as-decimal.md)
- [Time within servers is shown as the bubble](bugs/time-within-servers-shown-as-bubble.md)
- [`To spend more` buys nothing](bugs/to-spend-more-is-slower.md)
- [The way to spend more can be missing, or not the best](bugs/way-to-spend-more-is-not-replaced.md)
- [A switch that loses servers anyway can lose more by position](bugs/too-few-servers-lost-by-position.md)
- [Trays that are named before their rack are dealt into wrong racks](bugs/tray-first-names-mix-racks.md)
- [Twin ports were read at twice the speed, or as half the cables](bugs/twin-ports-misread.md)
- [Two histories that go on from one disk share positions](bugs/two-eras-share-positions.md)
- [The ports `swp1s0-1` are read as one cable](bugs/two-lanes-read-as-one-cable.md)
- [Two clusters that are restored at nearly the same time can share positions](bugs/two-restores-share-positions.md)
- [Spare GPUs with no cable take a share of the failures](bugs/uncabled-spares-lower-the-stops.md)
- [Unequal halls allowed only leaves that serve one rack](bugs/unequal-halls-allowed-only-tiny-leaves.md)
- [An unknown field in a design is ignored](bugs/unknown-field-in-a-design-ignored.md)
- [A filter that cannot be read is ignored](bugs/unreadable-filter-is-ignored.md)
- [A formula with no saved value is read as empty](bugs/unsaved-formula-read-as-blank.md)
- [A twin-port NIC with unstated cages got two media](bugs/unstated-nic-cages-mix-media.md)
- [A word for a free port is bought as a switch](bugs/unused-ports-become-a-switch.md)
- [`cluster up` notes the first admin token after it was replaced](bugs/up-notes-a-revoked-token.md)
- [During an upgrade, an upgraded server has uploads read and pages made by the old release](bugs/upgraded-server-relays-to-an-old-one.md)
- [A workbook's sheet of uplinks is skipped](bugs/uplinks-sheet-skipped.md)
- [A vague name with no ports was bought as one spine](bugs/vague-names-become-one-spine.md)
- [A verdict advises scoring a proposal where that is refused](bugs/verdict-advises-scoring-where-it-is-refused.md)
- [The last column of What was asked is clipped](bugs/what-was-asked-is-clipped.md)
- [Rows that are whited or blacked out are read as cables](bugs/whited-out-rows-are-read.md)
- [Spines whose withdrawal is formed as a sound file is can still be bought](bugs/withdrawn-spines-are-bought.md)
- [A price changed in the workbook gave a wrong amount to pay](bugs/workbook-discounts-were-constants.md)
- [Fine resilience is too high where the screen ranks the worst failure too low](bugs/worst-failure-never-tried.md)
- [A study's last row hides the GPUs that a switch cuts off](bugs/worst-switch-row-hides-the-cut-off.md)
- [After a checksum error, a server serves a wrong front](bugs/wrong-front-after-a-checksum-error.md)
- [Without the textbook, a search might never try ZCube](bugs/zcube-never-drawn.md)
- [A `max_cost` that the cheapest phases keep had the wiring refused](bugs/a-kept-limit-on-cost-refused-phases.md)
- [A note with two speeds was not asked about](bugs/a-note-with-two-speeds-was-not-asked-about.md)
- [A resilience of 1.000 was taken for a thousand](bugs/a-resilience-of-one-had-two-readings.md)
- [A revision read a column that the buyer had passed over](bugs/a-revision-read-a-skipped-column.md)
- [A licence or a spare had a wiring refused that keeps both limits](bugs/any-extra-stopped-the-mix.md)
- [Archiving on full disks dropped the contenders that were saved after a campaign's end](bugs/archive-on-full-disks-drops-contenders.md)
- [`audit --rescore` passed however many falsely bad scores hid wirings](bugs/audit-misses-falsely-bad-scores.md)
- [`audit --rescore` passed a folder whose damaged `marked.json` changed the pick](bugs/audit-skips-marked-results.md)
- [A bare position could still skip results after a restore or a wrong `trust`](bugs/bare-position-skips-results.md)
- [A breakout into four was taken for a link's lanes](bugs/breakout-is-taken-for-lanes.md)
- [A switch with free cages was refused, or replaced by a dearer one](bugs/cages-had-to-be-equally-full.md)
- [The fine front lacks a fifth of what the search has found](bugs/cap-on-work-ends-the-re-checks.md)
- [One changed bit on one node shifts known results' positions, on all nodes and for good](bugs/changed-era-revision-shifts-positions.md)
- [The cheapest switch was bought though its full cages cost more in cables](bugs/cheapest-switch-forced-dearer-cables.md)
- [Chunked attention is undercounted on sequences of few chunks](bugs/chunked-attention-is-undercounted.md)
- [A column of ranks lost the place of a missing host](bugs/column-of-ranks-closes-a-missing-hosts-gap.md)
- [A losing offer still lost after its stated cut](bugs/cut-loses-the-orders-discount.md)
- [Behind a proxy that ends answers by closing, a cut stream passes as whole](bugs/cut-stream-behind-a-proxy-passes-as-whole.md)
- [A losing offer's cut weighed only the wirings that had been re-checked](bugs/cut-weighed-only-rechecked-wirings.md)
- [A dearer NIC was bought because of a module that the bill never used](bugs/dearer-nic-for-an-unused-module.md)
- [The default pick can need a second lossless class](bugs/default-pick-needs-a-second-lossless-class.md)
- [The default pick for a mixture of experts needs an overlap that the job cannot have](bugs/default-pick-needs-an-overlap.md)
- [Placings that were thrown away used up a wiring's budget of work](bugs/discarded-placings-used-up-the-budget.md)
- [An earlier phase sends experts' traffic over the fabric with unstated software](bugs/earlier-phase-sends-experts-unasked.md)
- [An early phase makes a broadcast's senders send twice](bugs/early-broadcast-sends-twice.md)
- [`evaluate` called a list's counts unchecked after they were checked](bugs/evaluate-forgets-checked-counts.md)
- [`explain` calls the same leaves "oversubscribed 4:1" and "not oversubscribed"](bugs/explain-contradicts-itself-on-oversubscription.md)
- [With phases, `explain` gives the last phase's worst failure as the final score's](bugs/explain-shows-another-phases-failures.md)
- [An extension never resumes the re-checks that a limit has ended](bugs/extension-never-resumes-limited-re-checks.md)
- [Failures were counted by the final wiring's links, and not by the parts that stand](bugs/failures-are-counted-by-final-links.md)
- [A mapping overruled a column of GPUs or ranks in silence](bugs/filled-in-gpu-column-stays-unread.md)
- [The first offer routes the measured fabric](bugs/first-offer-routes-the-measured-fabric.md)
- [A phase's order had licences for ports that were not in use](bugs/first-phase-licensed-unused-ports.md)
- [A fit guesses which cards ran, and how trays were spread](bugs/fit-guesses-cards-and-trays.md)
- [A fit pays for a `dp_overlap` that was never stated](bugs/fit-pays-for-a-guessed-dp-overlap.md)
- [Two fits rested on traffic that was not measured](bugs/fits-rest-on-traffic-that-was-not-measured.md)
- [GraphML's XML attributes were dropped](bugs/graphml-xml-attributes-were-dropped.md)
- [A module that some links need was also bought for links that left it half empty](bugs/half-empty-module-for-some-links.md)
- [`bytes: 500.000` is read as 500 if its entry is not in a list](bugs/lone-traffic-entry-reads-thousands-as-units.md)
- [The longest route was longer than the fabric allows](bugs/longest-route-counts-relays-unsaid.md)
- [An offer that was "too slow to win at any price" won with 15% off](bugs/losing-offer-won-at-a-smaller-cut.md)
- [A column of lower speeds raised no question if its numbers were bare](bugs/lower-speed-in-a-column-is-not-asked.md)
- [A column of lower speeds raised no question in some spellings](bugs/lower-speed-in-other-spellings.md)
- [A few draws that agree by chance claim no error](bugs/lucky-draws-claim-no-error.md)
- [A measured run keeps the planned job's defaults](bugs/measured-run-keeps-the-planned-overlap.md)
- [A GPU's several messages within its server are timed as one](bugs/messages-within-a-server-count-once.md)
- [A named wiring stopped being the user's in a new quote, and the next quote dropped it without a word](bugs/named-wiring-vanishes-from-a-quote.md)
- [A run that its network limits fits a rate that it cannot know](bugs/network-bound-run-fits-any-rate.md)
- [Noise fits an overlap](bugs/noise-fits-an-overlap.md)
- [The offline report ranked by final scores, but filtered and compared by fine ones](bugs/offline-report-filters-by-fine-scores.md)
- [An older client's audit said that a sound campaign lacked results](bugs/old-client-fails-sound-campaigns.md)
- [A finalist of 0.6.0 was read as a result of the first release](bugs/old-finalist-was-read-as-the-first-releases.md)
- [0.6.0 read later folders and archives without their new fields](bugs/old-release-misreads-new-files.md)
- [A test with one rank a host is fitted as if all eight GPUs had sent](bugs/one-ring-is-fitted-as-eight.md)
- [The order had too few long shuffles for its own cable list](bugs/order-lacked-long-shuffles.md)
- [The screen leaves out part of an overlapped collective's latency](bugs/overlapped-collectives-lose-latency.md)
- [Owned switches were not kept for a phase whose spare they would save](bugs/owned-switches-were-not-kept-to-save-a-spare.md)
- [A bill that was set to leave prices out is downloaded with them](bugs/page-forgets-an-exports-options.md)
- [While it waits, a page recommends the pick for another GPU price](bugs/page-recommends-the-pick-of-another-price.md)
- [An earlier phase halves a job on racks of 72](bugs/phase-halves-a-job-on-racks.md)
- [A phase's export of a vendor's list put two cables in one port](bugs/phase-put-two-cables-in-one-port.md)
- [An earlier phase cuts plain traffic's servers in half](bugs/phase-splits-a-servers-plain-traffic.md)
- [With phases, dearer parts were chosen for a discount that no order got](bugs/phases-chose-parts-by-an-unreached-discount.md)
- [An earlier phase refuses plain traffic, or loses its messages](bugs/phases-refuse-plain-traffic.md)
- [With phases, a wiring that one protocol built within `max_cost` was refused](bugs/phases-refused-a-wiring-within-max-cost.md)
- [Plain traffic of several sizes loses its latency in the screen](bugs/plain-traffic-of-several-sizes-loses-its-latency.md)
- [A question is called settled although its campaign has been extended and is running](bugs/question-settles-while-its-campaign-runs.md)
- [Questions about speeds were lost before anyone had answered them](bugs/questions-vanish-from-a-mapping.md)
- [A mapping of 0.6.0 can hide a slower part or fewer lanes](bugs/old-mapping-hides-a-slower-part.md)
- [Files that say 200G are scored at 400G, unasked](bugs/readers-drop-stated-speeds.md)
- [A test of a host's last cards is fitted on its first](bugs/renumbered-cards-are-fitted-as-the-first.md)
- [The report without prices ignores the page's filters](bugs/report-without-prices-ignores-the-filters.md)
- [With a single point of failure, resilience is not the worst phase's](bugs/resilience-is-not-the-worst-phases.md)
- [`reuse` said "0 of 22 results are reused" after an extension had saved them all](bugs/reuse-note-outlives-an-extension.md)
- [An exported edge that is written from its other end makes a host a switch](bugs/reversed-edge-makes-a-host-a-switch.md)
- [A revised sheet's new `Speed` column is not read](bugs/revised-sheets-new-columns-stay-unread.md)
- [A rival's offer changes a wiring's scores](bugs/rival-offer-changes-scores.md)
- [A saved wiring took the name of an offer that does not exist](bugs/saved-wiring-takes-any-offer-s-name.md)
- [The Python client's `score` ignores its offer](bugs/score-ignores-its-offer.md)
- [The screen charges a pipeline stage for traffic that the others do not send](bugs/screen-charges-stages-that-do-not-send.md)
- [The screen misses part of the loss from missing trays](bugs/screen-misses-a-loss-from-missing-trays.md)
- [The search changed the order of a user's proposals](bugs/searched-list-reorders-proposals.md)
- [A second `import` never asked about lanes](bugs/second-import-never-asks-about-lanes.md)
- [A settled pick costs 20% more than a wiring that the search has saved](bugs/settled-pick-misses-a-saved-wiring.md)
- [Short cuts can miss their tolerance of 0.5% on wide mixtures of experts](bugs/short-cuts-miss-their-tolerance.md)
- [One more NIC in a quote made every textbook design unbuildable](bugs/short-reach-nic-refused-a-wiring.md)
- [Short splitters got long-reach modules if any link was long](bugs/short-splitters-got-long-reach-modules.md)
- [Small workloads share their draws, and claim too small an error](bugs/small-workloads-share-their-draws.md)
- [A finalist that broke a filter was not replaced in its role](bugs/broken-finalist-keeps-its-role.md)
- [A settled answer named the wrong best textbook design, or none](bugs/stand-in-hides-the-best-textbook-design.md)
- [The rows beside a pick that passed by its final scores alone were another wiring's](bugs/rows-beside-a-pick-that-passes-only-finally.md)
- [A page showed a finalist's final scores under the heading "Fine scores"](bugs/page-calls-final-scores-fine.md)
- [Without a GPU price, `recommended@OFFER` was not the offer's best](bugs/offers-recommended-is-not-its-best.md)
- [Workloads shared their final draws, and claimed too small an error](bugs/final-workloads-share-their-draws.md)
- [Phases' errors were added as independent ones](bugs/phases-shrink-a-shared-error.md)
- [A test of some of each machine's cards is fitted on the wrong GPUs](bugs/some-cards-are-fitted-on-the-wrong-gpus.md)
- [Under `port_pairing: best` and ECMP, the stages break ties differently](bugs/stages-pair-ports-differently.md)
- [A stored campaign changes its meaning when it is given as a file](bugs/stored-file-loses-its-one-rate.md)
- [Long sequences come out too fast](bugs/long-sequences-come-out-too-fast.md)
- [`explain --stress` drops the scattered placements in which the job cannot run](bugs/stress-hides-placements-with-no-route.md)
- [A pick's survival rests on a setting that the pick does not name](bugs/survival-does-not-name-port-failover.md)
- [A healthy test of GB200 trays fits a link efficiency of 0.05](bugs/tray-by-tray-test-fits-a-twentieth.md)
- [A test that beats every ring replaces a stated efficiency by 1](bugs/tree-test-replaces-stated-efficiency.md)
- [Parts that were never bought decided where switches stood](bugs/unbought-parts-decided-the-placing.md)
- [A list that was scored without counts kept the search's best wiring from the pick](bugs/unchecked-list-vetoes-the-search.md)
- [A run that no overlap explains fits full overlap](bugs/unexplained-run-fits-full-overlap.md)
- [An unchecked list still kept a wiring from the pick if the breeder read it late](bugs/unread-list-vetoes-the-search.md)
- [Cases that were not tried made a pick sound firm](bugs/untried-cases-count-as-firm.md)
- [A campaign that tried nothing said that its wirings broke the limit on ports](bugs/untried-catalogue-called-unbuildable.md)
- [A node's wrong clock ended a search after 18 s of its 45 minutes](bugs/wrong-clock-ends-a-search.md)

### Security

- [After `cluster up`, any local user could read and change the store with no token](bugs/cluster-up-etcd-open.md)
- [One changed bit makes a token another team's](bugs/damaged-token-opens-another-team.md)
- [A first token that is revoked during an upgrade still works on nodes of 0.4.0](bugs/first-token-outlives-revoking-in-an-upgrade.md)
- [A first token that was revoked while a node of 0.4.0 was down worked on that node again](bugs/first-token-outlives-revoking-on-an-absent-old-node.md)
- [The first admin and worker tokens are not listed, and cannot be revoked](bugs/first-tokens-not-revocable.md)
- [Callers with no token can hold up a server's event loop](bugs/handshakes-hold-up-a-server.md)
- [A removed node's key still opens the store](bugs/node-key-never-withdrawn.md)
- [Admin and worker tokens from `token create` still worked after a restore](bugs/old-admin-tokens-survive-restore.md)
- [One token can take all of a server's room for uploads](bugs/one-token-takes-all-upload-room.md)
- [The reading of an upload has no limit on memory or time, and outlives its caller](bugs/parsing-has-no-limits.md)
- [Callers with no token can fill a server's log](bugs/refused-callers-flood-the-log.md)
- [A removed node's folder still held the first tokens](bugs/removed-folder-keeps-some-access.md)
- [A worker's token still works after a revocation that had to be repeated](bugs/repeated-revocation-returns-early.md)
- [A revoked admin token can still make a new one, through a request whose body comes late](bugs/revoked-admin-token-makes-a-new-one.md)
- [A revoked worker goes on for up to 10 s, or for as long as the store does not answer](bugs/revoked-worker-goes-on.md)
- [Connections that send nothing are kept until a server can take no other caller](bugs/silent-connections-stop-a-server.md)
- [Valid tokens are written to the node's log](bugs/token-written-to-the-log.md)
- [A worker can end another worker's task, or answer for it](bugs/worker-ends-another-workers-task.md)
- [A worker could save in a stopped campaign under any design that had ever been asked for](bugs/asked-note-stays-for-ever.md)
- [A few small requests make a server hold gigabytes in error answers](bugs/error-answers-exhaust-memory.md)
- [An evaluation with a very long hash makes a server hold gigabytes](bugs/long-hash-exhausts-memory.md)

### Hangs

- [A starved fault run waited for a partition that had no work](bugs/starved-run-awaits-an-idle-partition.md)
- [A server that could not read kept its partition](bugs/server-that-cannot-read-keeps-its-partition.md)
- [Real workers fell silent in a starved fault run](bugs/starved-real-workers-fall-silent.md)
- [A campaign never ended while each of its breeders died before it had read the log](bugs/breeders-that-die-before-reading-the-log.md)
- [Two stores that could not be opened waited for `trust`](bugs/two-damaged-stores-wait-for-each-other.md)
- [A backup that needs a node with a slow disk never ends](bugs/slow-node-forgets-what-it-listed.md)
- [A starved node sets its campaigns' pace](bugs/starved-node-sets-the-pace.md)
- [Of two teams whose workers share no server, one waits for all of the other's work](bugs/teams-that-share-no-server.md)
- [With syncs of 0.3 s, archiving a campaign takes a minute or more](bugs/archiving-on-slow-disks-takes-a-minute.md)
- [No backup can be made in the very dispute for which a node advises one](bugs/backup-fails-in-the-dispute-that-asks-for-it.md)
- [`cluster backup` waited for ever if the node that it copied from was lost](bugs/backup-hangs-on-lost-node.md)
- [A log file that could not be read kept its node from ever starting](bugs/bad-sector-in-the-log.md)
- [A node whose log nobody reads deletes its store and stays down](bugs/broken-log-pipe-keeps-etcd-down.md)
- [A changed revision before the last keeps a lagging node out after an outage](bugs/changed-earlier-revision-keeps-a-node-out.md)
- [After a loss of power, one changed bit in the newest log keeps all three nodes down](bugs/changed-kind-in-a-log-stops-all-nodes.md)
- [After a loss of power, a lagging node takes a store whose place in the log has changed](bugs/changed-place-in-the-log-stops-all-nodes.md)
- [`chmod -R` on one node's data stopped a cluster for as long as a third node was away](bugs/chmod-stops-the-cluster-for-ever.md)
- [On slow disks, a change takes longer than its caller waits](bugs/clients-stall-after-a-loss-of-power.md)
- [A sound lone node waits for trust, because a compaction passed its notes](bugs/compaction-outruns-a-lone-node-s-notes.md)
- [One damaged batch stops every team's campaigns](bugs/damaged-batch-stops-all-teams.md)
- [A campaign with a damaged batch or input stays running for ever](bugs/damaged-campaign-runs-for-ever.md)
- [After a loss of power, one damaged store kept all three nodes down](bugs/damaged-file-after-an-outage.md)
- [A damaged cable list leaves its campaign running for ever, and a new quote with it](bugs/damaged-list-or-input-runs-for-ever.md)
- [A search with copies could finish its work and never become `done`](bugs/divided-search-never-ends.md)
- [An emptied node never rejoined once its first peers had been replaced](bugs/emptied-node-knows-no-peer.md)
- [An evaluation waits for ever at a server whose workers cannot save it](bugs/evaluation-waits-for-workers-that-cannot-save.md)
- [A server that cannot run a breeder keeps its campaigns for ever](bugs/failing-server-keeps-its-campaigns.md)
- [A node that is far behind never returns if its disk cannot hold two stores](bugs/far-behind-node-needs-room-for-two-stores.md)
- [A former leader that took a peer's log could pass for an old disk](bugs/filled-log-passes-for-an-old-disk.md)
- [A node that should stay out after a wrong `cluster trust` starts its member, and stops the cluster](bugs/forked-node-votes-again.md)
- [After a loss of power, four of five nodes waited for ever](bugs/four-of-five-not-enough.md)
- [A full disk under a node's folder stops its first start after an upgrade](bugs/full-disk-stops-the-first-start-after-an-upgrade.md)
- [A store at its quota whose campaign was not yet repacked could be freed only by deleting it](bugs/full-store-only-delete.md)
- [One garbled role is copied, and stops the cluster for good](bugs/garbled-role-stops-the-cluster.md)
- [A returning node spends 20 s on a leader that hangs, while the cluster is down without it](bugs/handing-over-holds-up-a-needed-member.md)
- [A voter that hangs just after a slow spell holds a server up for a minute](bugs/hung-voter-is-waited-for-after-a-slow-spell.md)
- [Interrupted claims filled a worker's window for good](bugs/interrupted-claims-fill-a-window.md)
- [A node that is killed just as its member starts waits as after a reboot](bugs/kill-at-a-start-unproves-the-disk.md)
- [An evaluator that is killed again and again hangs the campaign](bugs/killed-for-memory-hangs-campaign.md)
- [A cluster that is killed in its first start never forms](bugs/killed-in-its-first-start.md)
- [A commit that has landed is not acknowledged while the machines stay starved](bugs/landed-commit-unconfirmed-on-starved-machines.md)
- [A number of 20 digits in a design stops other teams' campaigns](bugs/large-number-in-a-design-stops-workers.md)
- [A node that falls back on the leader's copy can make the leader's file grow until campaigns stop](bugs/leader-s-copy-fills-the-store.md)
- [A node that has filled the gap in its log refuses the leader's copy for ever](bugs/leader-sends-its-copy-for-ever.md)
- [`node --listen HOST` with a host's name never started](bugs/listen-on-a-name-never-starts.md)
- [A node that is far behind can fill its log from a forked peer](bugs/log-is-filled-from-a-fork.md)
- [A lone node waits for nodes that were removed in a full store](bugs/lone-node-waits-for-removed-nodes.md)
- [A number of 200,000 digits holds up every team](bugs/long-number-holds-up-every-team.md)
- [A worker's report could make a campaign's notes too large to write, or unreadable](bugs/long-report-fails-its-owner-for-ever.md)
- [A node whose list of withdrawn keys is lost refuses every new caller](bugs/lost-list-of-keys-shuts-everybody-out.md)
- [Thousands of families overfilled a campaign's notes](bugs/many-families-overfill-the-notes.md)
- [A node whose revision once jumped stops comparing its store](bugs/mended-node-stops-comparing.md)
- [A new quote of a campaign with over 12,500 users' results stays queued](bugs/new-quote-outgrows-a-transaction.md)
- [A damaged node whose revision is far behind is never mended](bugs/node-far-behind-is-never-mended.md)
- [A node that is upgraded while it rejoins stays out, and advises a restore](bugs/node-upgraded-while-rejoining-stays-out.md)
- [Servers of two releases keep taking a partition from each other](bugs/old-and-new-servers-fight-over-a-partition.md)
- [One cut link keeps a rebooted node out](bugs/one-cut-link-keeps-a-rebooted-node-out.md)
- [One new or emptied node with etcd 3.6 stops a cluster of 3.4](bugs/one-later-etcd-stops-the-cluster.md)
- [One lost disk during another node's rejoin took the cluster down for good](bugs/one-lost-disk-during-a-rejoin.md)
- [A loss of power just after a promotion left the nodes waiting for ever](bugs/outage-after-a-promotion.md)
- [A loss of power just after `cluster remove` left the nodes waiting for ever](bugs/outage-during-a-removal.md)
- [If all nodes reboot in the middle of an upgrade, they may wait until the rest are upgraded](bugs/outage-in-an-upgrade-waits-for-the-rest.md)
- [A link that is followed in an outage never loads](bugs/page-never-loads-after-an-outage.md)
- [A rebooted node stays out while the peer that answers first has a damaged log](bugs/quickest-peer-s-damaged-log-keeps-a-node-out.md)
- [A server goes on with reads whose callers have left](bugs/reads-go-on-for-callers-who-left.md)
- [An upgraded node that reboots cannot rejoin nodes of 0.3.0](bugs/rebooted-node-waits-among-nodes-of-0.3.0.md)
- [A refusal hung a pool of processes for ever](bugs/refusal-hangs-a-pool.md)
- [A server shunned a sound home after relaying a large front](bugs/relay-shuns-a-sound-home.md)
- [Workers' repeats swamp a partition that has fallen behind](bugs/repeats-swamp-a-slow-partition.md)
- [Nodes that still vote are out of the operator's reach](bugs/replaced-nodes-are-forgotten-too-soon.md)
- [Replacing a successor that never ran leaves the old node a voter for ever](bugs/replacing-a-successor-keeps-the-old-node.md)
- [A node that was far behind fetches again and again if the leader answers it first](bugs/returning-node-leaves-the-old-leader.md)
- [`run` never starts its search under a very low limit on open files](bugs/run-waits-for-want-of-open-files.md)
- [Saving stops, instead of slowing, on machines that are starved](bugs/saving-stops-on-starved-machines.md)
- [A server uses only the members that it knew when it started](bugs/servers-know-only-the-first-nodes.md)
- [A slow breeder took back the leases that it had just given](bugs/slow-breeder-takes-back-its-leases.md)
- [A slow disk cost its node the vote, so five nodes then survived only one more loss](bugs/slow-disk-costs-a-vote.md)
- [One slow disk stopped all saving if its node was in the bare majority that started](bugs/slow-disk-in-a-bare-majority.md)
- [No result is saved while reads of the store take 3 s](bugs/slow-reads-stop-all-saving.md)
- [From an old copy of the operator's folder, `cluster add` made two nodes that evicted each other](bugs/stale-plan-gives-a-name-twice.md)
- [A stalled backup made a store that was a fifth full count as full](bugs/stalled-backup-fills-store.md)
- [A node whose member has stalled gives up a sound store](bugs/stalled-member-gives-up-a-sound-store.md)
- [A node that had stalled stays out, though its store would settle its peers' dispute](bugs/stalled-node-withholds-the-deciding-store.md)
- [A breeder that a debugger or a disk holds hangs its campaign](bugs/stuck-breeder-hangs-campaign.md)
- [An evaluator that a debugger or a disk holds hangs the campaign](bugs/stuck-evaluator-hangs-campaign.md)
- [A learner that could not start kept every other node from rejoining](bugs/stuck-learner-blocks-all-joins.md)
- [A task that takes its whole worker down is tried for ever, and the status says nothing](bugs/task-that-ends-its-worker-is-tried-for-ever.md)
- [`cluster trust` names no way out for a node whose fetch was cut short](bugs/trust-names-no-way-out-of-a-fetch.md)
- [Campaigns stall while no worker reaches both their breeder and every partition](bugs/two-cut-workers-stall-every-campaign.md)
- [Two members that keep ending are restarted for ever beside a sound third](bugs/two-failing-members-restart-for-ever.md)
- [In an upgrade, a lost node's partitions can get no owner](bugs/two-releases-plan-partitions-differently.md)
- [One undecodable result made a campaign's owner fail for ever](bugs/undecodable-result-fails-its-owner-for-ever.md)
- [A worker that stays up takes no work from a lone node that has been rolled back](bugs/worker-ignores-a-rolled-back-node.md)
- [A worker's token could read every team's running campaigns, and save invented scores unseen](bugs/worker-token-reads-and-writes-all.md)
- [Campaigns stall while the workers have no server in common](bugs/workers-that-share-no-server-stall.md)
- [Starting one host with another node's folder stopped the whole cluster](bugs/wrong-node-folder-kills-cluster.md)
- [A search that had run dry hunted again for each bound that it screened](bugs/screened-bound-restarts-the-hunt.md)
- [A worker that left kept the claims whose answers were under way](bugs/leaver-keeps-unanswered-claims.md)
- [Archiving never ends on a store that fails one read in ten](bugs/archiving-begins-again-after-each-failed-read.md)
- [A backup waits for one slow node, though two sound ones could give it](bugs/backup-waits-for-one-slow-node.md)
- [The second dead node of five cannot be replaced](bugs/dead-voter-holds-back-its-own-removal.md)
- [On eight evaluators, a search that ran out of wirings did not end](bugs/divided-search-cannot-stall.md)
- [A worker with `--idle-exit-s` never left once its cluster had gone](bugs/idle-worker-never-leaves-a-dead-cluster.md)
- [A team's campaigns never finished if its own workers could not reach one node](bugs/limited-worker-behind-one-cut-stalls.md)
- [Through a proxy, a client never recovers from a long pause of its server](bugs/proxy-outage-wedges-the-client.md)
- [One node's reset clock keeps the whole cluster down after a loss of power](bugs/reset-clock-keeps-the-cluster-down.md)
- [After a few seconds of quick failures, a command waits 160 s for a silent server](bugs/short-outage-stops-failing-over.md)
- [Behind slow links, a cluster never returns from a loss of power](bugs/slow-links-never-return-from-a-power-cut.md)
- [A breeder on a starved core does little but plan](bugs/slow-plans-starve-the-breeder.md)
- [Two sound nodes of three stay stopped while the third's disk is full](bugs/sound-majority-waits-for-a-full-disk.md)
- [A rebooted node never gets a log from starved peers](bugs/starved-peer-never-gives-its-log.md)
- [`cluster trust` hangs beside a damaged disk and a running member](bugs/trust-hangs-beside-a-damaged-disk.md)

### Crashes

- [An archived campaign's page had no table and no plot](bugs/archived-page-has-no-table.md)
- [A list that is sent before the front has loaded fails](bugs/a-list-sent-before-the-front-loads-fails.md)
- [A backup to a device crashes, and one to a pipe is not read back](bugs/backup-to-a-device-crashes.md)
- [One empty kernel file keeps every worker on a machine from starting](bugs/damaged-cache-never-mended.md)
- [A changed bit in `member.json` could end a node with an unforeseen error](bugs/damaged-record-of-a-node.md)
- [A damaged zip that is packed with LZMA or bzip2 is not refused in words](bugs/damaged-zip-of-another-packing-crashes.md)
- [A result with only the documented fields breaks the page and the report](bugs/documented-result-breaks-the-page.md)
- [A backup that is told to end prints a traceback](bugs/ended-backup-prints-a-traceback.md)
- [A filter that was typed before the front had arrived raised an error in the page](bugs/filter-typed-before-the-front.md)
- [A switch speed that has no cable crashed the textbook](bugs/hpn-without-a-cable.md)
- [A mistyped host stops clients, workers and new nodes](bugs/impossible-host-spoils-every-folder.md)
- [`run --from` ends in a traceback if either folder's disk is full](bugs/new-quote-crashes-on-a-full-disk.md)
- [Some hosts that cannot work pass the checks](bugs/odd-hosts-pass-the-check.md)
- [Two mistakes in YAML end in a traceback, or a 500](bugs/odd-yaml-crashes-the-reader.md)
- [No worker starts where no kernel cache can be written](bugs/read-only-cache-stops-workers.md)
- [The pages' exports of a stored cable list hold memory without limit](bugs/readers-of-a-cable-list-exhaust-memory.md)
- [`run` gave up on its own server on a busy machine](bugs/run-gives-up-on-a-slow-start.md)
- [A small DOT file exhausts a node's memory](bugs/small-upload-exhausts-node-memory.md)
- [`check` crashed if a switch had a speed for which there was no cable](bugs/speed-without-a-cable-crashes-check.md)
- [A workbook with prefixed XML passes the limit on cells](bugs/workbook-passes-the-cell-limit.md)
- [A worker exits for want of open files that it could have had](bugs/worker-runs-out-of-open-files.md)
- [`validation.regret` crashes on a campaign with several offers](bugs/regret-crashes-with-offers.md)

### Other broken promises

- [An archived campaign's report for a vendor left out the pick](bugs/archived-vendor-report-drops-the-pick.md)
- [A cluster that had grown from one node refused its own bare positions](bugs/grown-node-refuses-its-positions.md)
- [After a restore or a `trust`, a bare position is refused though its results were kept](bugs/kept-position-is-refused.md)
- [An older release's idempotency key is taken for a slightly different campaign's](bugs/old-key-misses-an-omitted-field.md)
- [The report for a vendor left out searched wirings that a user had had re-checked](bugs/vendor-report-drops-the-pick.md)
- [A limit of scores could end a campaign without its first challengers or its finalists](bugs/limit-leaves-out-finalists.md)
- [Under default settings, a campaign could end with its own pick unsettled](bugs/own-pick-ends-provisional.md)
- [A long search's first round of finalists was dropped if its challengers were late](bugs/first-round-loses-its-finalists.md)
- [An order that was priced afresh did not say that it needs two lossless classes](bugs/repriced-order-hides-second-class.md)
- [The changelog's step for an old order failed for an archive](bugs/repricing-step-fails-for-an-archive.md)
- [The bolder surrogate seemed to spend too many tries on one unpromising shape](bugs/surrogate-overtries-a-poor-shape.md)
- [A server holds a large export whole, and counts only part of it](bugs/large-export-passes-the-allowance.md)
- [A first token cannot be revoked in a full store](bugs/full-store-keeps-a-first-token.md)
- [`replace` tells a lone node's operator to add a node, which is refused](bugs/lone-node-is-told-to-add-a-node.md)
- [An archived campaign knew a settled question only by its spelling](bugs/archived-question-goes-by-its-spelling.md)
- [`cluster add` beside a `cluster remove` made a voter that the operator could not see](bugs/add-beside-remove-loses-a-node.md)
- [Messages advise what would be refused](bugs/advice-that-is-refused.md)
- [`explain` and `export` refuse an archive whose name does not end in `.zip`](bugs/archive-known-only-by-its-ending.md)
- [An archived campaign advised a command that is refused](bugs/archived-campaign-advises-a-new-quote.md)
- [A backup fails on a sound cluster whose nodes have changed](bugs/backup-asks-the-folders-nodes.md)
- [A worker's bad report, or a copy's bad output, could stop a campaign for good](bugs/bad-output-stops-a-search.md)
- [The API refuses base64 with line breaks](bugs/base64-in-lines-refused.md)
- [A paused worker takes a resumed campaign past its budget](bugs/budget-passed-after-a-cancel.md)
- [A campaign that is cancelled and at once extended passes its new budget](bugs/budget-passed-when-an-extension-follows-a-cancel.md)
- [A textbook build whose bound had no family could miss its re-check](bugs/build-named-by-its-screen-alone.md)
- [A textbook build was hidden by a bound that was never screened, and a checker missed proposals by name](bugs/users-wirings-break-two-checks.md)
- [A late copy of `cancel` or `extend` undoes a later command](bugs/cancel-and-extend-applied-twice.md)
- [A confirmed `extend --by` added nothing if the leader changed while another landed](bugs/extension-is-lost-at-a-change-of-leader.md)
- [A cancel that was answered in a full store could act when it came again](bugs/cancel-in-a-full-store-leaves-no-receipt.md)
- [A cancelled campaign cannot be finished on a smaller budget](bugs/cancelled-campaign-cannot-be-finished.md)
- [A campaign that was cancelled in the queue cannot be archived](bugs/cancelled-in-the-queue-cannot-be-archived.md)
- [A finalist's card does not say that some GPUs have no cable](bugs/card-hides-uncabled-gpus.md)
- [Changing the nodes writes revoked tokens over the ones that replaced them](bugs/changing-nodes-writes-over-new-tokens.md)
- [A finished campaign that is damaged on every node is listed as done](bugs/damaged-campaign-listed-as-done.md)
- [Ports that became dates pass in CSV](bugs/date-ports-pass-in-csv.md)
- [Extending a deleted campaign in a nearly full store gets 507](bugs/deleted-campaign-is-blamed-on-room.md)
- [In a store that refuses all writes and has no spare key left, a deletion's space comes free only with the next deletion](bugs/deletion-frees-nothing-without-spare-keys.md)
- [An open design vanishes when the stage is switched](bugs/design-vanishes-with-the-stage.md)
- [The docs offer cable lists for links between GPUs and a choice of parts](bugs/docs-offer-what-lists-cannot-say.md)
- [A killed run's results were in a file that the docs did not name](bugs/documented-copy-of-a-killed-run-is-damaged.md)
- [`cluster down` cannot stop what `cluster.json` lacks](bugs/down-misses-unnoted-processes.md)
- [`cluster down` on a renamed folder exited 0 and stopped nothing](bugs/down-on-renamed-folder-stops-nothing.md)
- [A new quote passed a budget that held its textbook builds](bugs/earlier-front-passes-the-budget.md)
- [Nodes take an upgrade to etcd 3.6 from a release that it reads wrongly](bugs/etcd-3.6-too-soon.md)
- [A team's evaluations take a whole evaluator where its share is a part of one](bugs/evaluations-pass-a-small-share.md)
- [One team's short evaluations take every evaluator](bugs/evaluations-starve-other-teams.md)
- [`explain` and `compare` show proposals without their names](bugs/explain-leaves-out-proposals-names.md)
- [`export` replaced the mapping file that it had just read](bugs/export-replaces-the-mapping.md)
- [Extending a very small campaign searched no further](bugs/extension-adds-nothing-past-the-builds.md)
- [A Cancel that fails in an outage leaves no message](bugs/failed-cancel-is-forgotten.md)
- [One far node makes the sound nodes as slow as itself](bugs/far-voter-slows-sound-nodes.md)
- [A node that rejoins votes on values that nobody has compared](bugs/fetched-member-votes-on-unchecked-values.md)
- [A filter that is typed as shown rejects its wiring in the terminal](bugs/filter-rejects-the-figure-shown.md)
- ["How firm is it?" tries relaying where a server has one GPU](bugs/firmness-tries-relays-in-a-server-of-one.md)
- [Two teams' fits kept every other submission waiting](bugs/fits-kept-other-teams-waiting.md)
- [A valid cable list is saved as failed for a fixed limit of 8 GiB](bugs/fixed-memory-limit-fails-valid-list.md)
- [`--out new/` writes a file called `new`](bugs/folder-s-name-becomes-a-file-s.md)
- [A footer of several cells is read as a cable](bugs/footers-are-read-as-cables.md)
- [A backup from a disk calls a sound log damaged](bugs/from-disk-calls-a-sound-log-damaged.md)
- [`--from-disk` refuses a sound disk, or takes another cluster's, on the word of `member.json`](bugs/from-disk-trusts-member-json.md)
- [`front` shows proposals without their names](bugs/front-leaves-out-proposals-names.md)
- [While the store was at its quota, a lost node could not be replaced or removed](bugs/full-store-blocks-replace.md)
- [Ports such as `0x0c` were taken for quantities, and a `.zip` could be no zip](bugs/hexadecimal-ports-and-zip-names.md)
- [An interrupted `cluster init`, `restore` or first `up` is refused when it is typed again](bugs/interrupted-init-is-in-its-own-way.md)
- [An interrupted new quote is given advice that cannot be followed](bugs/interrupted-new-quote-gets-wrong-advice.md)
- [A `shortlist` that is interrupted leaves a finished run unreadable](bugs/interrupted-question-leaves-a-folder-unread.md)
- [A program's `Saved` failed once its run had been extended](bugs/kept-reader-fails-after-an-extension.md)
- [A killed backup leaves a hidden part of its zip for good](bugs/killed-backup-leaves-its-zip.md)
- [A backup that was stopped left a copy of the store in the operator's folder](bugs/killed-backup-leaves-store-copy.md)
- [A sound wiring is left out because evaluators keep being killed](bugs/killed-evaluators-cost-a-sound-wiring.md)
- [A sound wiring is given up for good because its workers were killed](bugs/killed-workers-cost-a-sound-wiring.md)
- [A user's sound wiring is refused because its workers were killed](bugs/killed-workers-refuse-a-sound-evaluation.md)
- [A wiring's score differs in its last bit with what its evaluator scored before](bugs/last-bit-depends-on-worker-history.md)
- [A summary that 0.3.0 leaked stays until its campaign is deleted](bugs/leaked-summaries-stay.md)
- [The list of a long catalogue took five times the memory that it needs](bugs/long-catalogue-s-list-fills-memory.md)
- [A long `score` gives up at once when its server fails](bugs/long-score-has-no-patience-left.md)
- [A leader behind a lossy link keeps the lead, and saving crawls](bugs/lossy-leader-keeps-the-lead.md)
- [One lost cable list stops a new quote from reusing anything](bugs/lost-cable-list-stops-a-quote-s-reuse.md)
- [One `token create` whose reply is lost leaves two valid tokens](bugs/lost-reply-makes-two-tokens.md)
- [A machine's passing fault leaves sound wirings out](bugs/machines-segfaults-cost-sound-wirings.md)
- [Two refusals pointed away from their causes](bugs/module-column-and-leaves-as-hosts.md)
- [A monitor never sees that the store is down](bugs/monitor-never-sees-the-store-down.md)
- [NetBox refuses a second site's interfaces](bugs/netbox-refuses-a-second-site.md)
- [Names that NetBox refuses are exported](bugs/netbox-refuses-site-names.md)
- [A new breeder forgets wirings that were put off](bugs/new-breeder-forgets-put-off-wirings.md)
- [`run --from` fails on a read-only folder](bugs/new-quote-from-a-read-only-folder.md)
- [A new quote takes minutes if the earlier campaign has thousands of names](bugs/new-quote-stalls-on-many-names.md)
- [A new quote's answer waits for a commit for each name](bugs/new-quote-waits-for-every-name.md)
- [After a new simulator, `--from` builds each of users' wirings before it answers](bugs/new-simulator-quote-waits-for-every-own-wiring.md)
- [A campaign whose limits nothing meets says only "0 of 600" for minutes](bugs/no-word-on-what-keeps-wirings-out.md)
- [A node of five that reaches only the leader serves nobody](bugs/node-that-reaches-only-the-leader-serves-nobody.md)
- [Half way through an upgrade, a page on a node of 0.3.0 shows no rows](bugs/old-nodes-pages-break-in-an-upgrade.md)
- [The warning on old scores gives advice that an archive's file cannot follow](bugs/old-scores-advice-does-not-fit-an-archive.md)
- [One damaged copy fails a campaign that two nodes hold whole](bugs/one-damaged-copy.md)
- [One death of the evaluators' template interrupts two steps](bugs/one-death-interrupts-two-steps.md)
- [A textbook build with one GPU a switch is outside the search's space](bugs/one-gpu-a-switch-is-outside-the-space.md)
- [Ordinary files are refused, or for the wrong cause](bugs/ordinary-files-refused.md)
- [A page offers what cannot work](bugs/page-offers-what-cannot-work.md)
- [The pages export with default options only](bugs/pages-export-without-options.md)
- [One click on a page can make two tokens, or cancel twice](bugs/pages-repeat-requests.md)
- [A sound backup in a pipe is called "not a whole backup"](bugs/piped-backup-is-called-broken.md)
- [The test of a planted bug fails on starved machines](bugs/planted-bug-missed-on-starved-machines.md)
- [Scores changed four times, and the proof's digest did not](bugs/proof-misses-changed-scores.md)
- [A proposal that breaks a new quote's limit disappears without a word](bugs/proposal-vanishes-from-new-quote.md)
- [A wiring that was put off just after a takeover could be missing from the count](bugs/put-off-reported-to-a-dead-breeder.md)
- [A queued new quote lists none of the earlier campaign's names](bugs/queued-quote-shows-no-names.md)
- [A campaign of quick screens starved every other team](bugs/quick-campaign-starves-slower-teams.md)
- [A quote of a quote says that all is reused, though it lacks users' named wirings](bugs/quote-of-a-quote-drops-named-wirings.md)
- [A quote of a quote loses whatever that one had yet to reuse](bugs/quote-of-an-unfinished-quote-loses-wirings.md)
- [A wrong or odd token gets a raw error](bugs/raw-error-for-a-wrong-token.md)
- [A kernel cache that cannot be written is not read either](bugs/read-only-kernel-cache-is-not-read.md)
- [A slow pick stands beside a dearer finalist called cheapest](bugs/recommended-is-not-usable.md)
- [Cable lists that were refused stayed in the store](bugs/refused-uploads-fill-store.md)
- [The guarantees said that a write which gets 503 is not saved](bugs/refused-writes-applied.md)
- [An evaluation of over 5 s is dropped and begun again by any server but the campaign's home](bugs/relayed-evaluation-restarts.md)
- [A node that was removed while it joined became a voter all the same](bugs/removed-node-joins-again.md)
- [A wiring that is scored again after a minute without workers is missing from `repeated`](bugs/repeat-after-a-long-pause-is-not-counted.md)
- [A result can name a cable list that is not stored](bugs/result-names-a-missing-cable-list.md)
- [A revision, a date, a kind of port or a switch called rail stops a sound file](bugs/revisions-and-plain-names-are-asked-about.md)
- [A revoked token's secret is still shown](bugs/revoked-secret-stays-shown.md)
- [A worker's token that a node of 0.4.0 has revoked still passes on upgraded nodes for a moment](bugs/revoked-worker-token-lingers-in-an-upgrade.md)
- [From the safe copy of the operator's folder, `cluster replace` made a second n4](bugs/safe-copy-gives-a-name-twice.md)
- [A list that was scored is refused after an upgrade](bugs/saved-list-refused-after-upgrade.md)
- [A user's wiring that the search had screened gets no fine score](bugs/saved-proposal-never-rechecked.md)
- [The editors' schema marked values that `check` takes](bugs/schema-marks-what-check-takes.md)
- [`score` tries for an hour, where other commands give up after 20 s](bugs/score-does-not-give-up.md)
- [The screen simulates no failure if any switch loses servers](bugs/screen-simulates-no-failure.md)
- [A search stalls with plain wirings still on its list](bugs/search-stalls-with-its-list-unfinished.md)
- [A second copy of a node opens data that is in use](bugs/second-node-opens-data-in-use.md)
- [A quote of a quote ignores `start_from_known: false`](bugs/second-quote-ignores-start-from-known.md)
- [`settled` was said on less evidence than 0.4.0 promised](bugs/settled-on-less-than-was-promised.md)
- [Commands refuse half of the roles that the shortlist shows](bugs/shown-role-is-refused.md)
- [A campaign says nothing while its breeders keep dying with their servers](bugs/silent-while-breeders-die-with-their-servers.md)
- [A small budget ended `done` without the textbook builds](bugs/small-budget-drops-textbook.md)
- [Four small faults of the commands and the client](bugs/small-faults-of-the-clients.md)
- [Five small faults that were first only suspected](bugs/small-faults-that-were-leads.md)
- [Some sound files that 0.4.0 read need a mapping](bugs/some-sound-files-are-still-refused.md)
- [Some sound files that 0.4.0 read were refused until a mapping answered a question](bugs/sound-files-need-a-mapping.md)
- [Sound files that 0.4.0 read were asked about](bugs/sound-files-taken-for-slips.md)
- [Spines called backbone1 are refused](bugs/spines-by-another-name-refused.md)
- [A copy of a node's folder, started elsewhere, evicted the live node again and again](bugs/stale-copy-evicts-live-node.md)
- [An editor marks a mistake in the file that `init` writes](bugs/starter-fails-its-schema.md)
- [A starved server takes on every read, and then answers few in time](bugs/starved-servers-take-on-every-read.md)
- [With a twentieth of a core, a server's health checks and requests time out](bugs/starved-servers-time-out.md)
- [A stored cable list with a speed such as `1_600` does not open after the upgrade](bugs/stored-list-with-an-odd-number-is-refused.md)
- [A stored score is refused if its wiring was saved under another design](bugs/stored-score-needs-a-worker-and-room.md)
- [In a full store, asking again for a saved cable list's score got 507](bugs/stored-score-refused-in-full-store.md)
- [A stored list with a speed such as `+400` does not open](bugs/stored-speed-no-longer-opens.md)
- [A server that is cut from the leader keeps partitions that it cannot serve](bugs/three-networks-run-stalls.md)
- [An uncabled spare server is refused with words about forwarding](bugs/uncabled-server-blamed-on-forwarding.md)
- [An unfinished front has no warning in CSV or JSON](bugs/unfinished-front-without-a-warning.md)
- [Routes without a query ignore any parameter](bugs/unknown-query-parameter-ignored.md)
- [A textbook build that a user had screened spared its family their re-checks](bugs/unnamed-build-spares-its-family.md)
- [An export whose leaves had one uplink with no port did not read back](bugs/unnamed-uplinks-do-not-read-back.md)
- [A quote of a quote does not say that a user's wiring without a name is missing](bugs/unnamed-wiring-lost-from-a-second-quote.md)
- [Unused summaries stayed until their campaign was archived](bugs/unused-summaries-stay-until-archiving.md)
- [`cluster up` refuses its own `--port`, and ignores a new `--quota-mib` in silence](bugs/up-misjudges-its-options.md)
- [After a container restarted, `cluster up` took one node's process for another's](bugs/up-takes-one-node-for-another.md)
- [`cluster up` waits out its time on a folder whose copy has gone on](bugs/up-waits-on-old-disks.md)
- [During an upgrade, an upgraded server says that a campaign's contenders do not exist](bugs/upgraded-server-relays-an-old-404.md)
- [`score` did not say that its verdict was by screen scores](bugs/verdict-hides-its-stage.md)
- [The client takes a web page for the service's answer](bugs/web-page-taken-for-an-answer.md)
- [The Python client refuses a campaign that ruamel.yaml has loaded](bugs/yaml-library-s-numbers-refused.md)
- [An export to a `.zip` did not read back](bugs/zipped-export-does-not-read-back.md)
- [A JSON file checked its own counts](bugs/a-json-file-checked-its-own-counts.md)
- [A mapping that lists both names of each port was refused](bugs/a-mapping-with-both-port-names-was-refused.md)
- [A VLAN of 100 had a confirmed mapping refused](bugs/a-vlan-refuses-a-confirmed-mapping.md)
- [A settled pick turned provisional when its campaign was archived](bugs/archived-campaign-stays-provisional.md)
- [An archived campaign refused the bill of wirings that it still recommended](bugs/archived-front-has-no-bill.md)
- [The backlog metric stayed 0 while users' scores and questions waited](bugs/backlog-omits-questions-and-scores.md)
- [`can-stop` and `/readyz` allow a stop that ends the quorum](bugs/can-stop-misses-a-cut-peer-port.md)
- [In a small full store, cancelling many campaigns used up the reserve, and `cancel` got 507](bugs/cancel-is-refused-in-a-small-full-store.md)
- [A change of address dropped a sign-in that was under way](bugs/change-of-address-drops-a-sign-in.md)
- [The fault checker accepts a settled pick whose best screen was never re-checked](bugs/checker-excuses-an-unchecked-best-screen.md)
- [The client refused offers and figures that the commands take](bugs/client-refuses-offers-and-typed-figures.md)
- [Two `extend --by` at once both exited with 0, and only one added](bugs/concurrent-extensions-add-once.md)
- [`cluster replace` refuses a dead node of four](bugs/dead-node-of-four-cannot-be-replaced.md)
- [A campaign that was deleted during an upload was said to be archived](bugs/deleted-campaign-is-called-archived.md)
- [A dump's switches of one name became one](bugs/dump-merges-switches-of-one-name.md)
- [SIGTERM in a worker's first seconds ended it by the signal, and not with 0](bugs/early-sigterm-kills-a-worker.md)
- ["Prices: Left out" did not reach the design beside it](bugs/export-option-misses-the-design-beside-it.md)
- [`extend` searched nothing after a limit in core-hours or minutes](bugs/extension-after-a-limit-adds-nothing.md)
- [A filter of `35.000` is read as 35](bugs/filter-reads-thousands-as-units.md)
- [A worker's first ask can come before its breeder, and is dropped](bugs/first-ask-beats-its-breeder.md)
- [A repeated `cluster found` is refused, though the cluster never formed](bugs/found-refused-though-never-formed.md)
- [The checker of clients' histories failed a sound upgrade from 0.6.0](bugs/history-checker-fails-a-sound-upgrade.md)
- [A large incast keeps the messages of 65 draws](bugs/incast-keeps-every-draw.md)
- [An interrupted `score FOLDER KEY` is refused when it is run again](bugs/interrupted-score-cannot-be-repeated.md)
- [A JSON design passed the mapping that should have blocked it](bugs/json-design-ignores-its-mapping.md)
- [JSON did not say that a pick was provisional](bugs/json-hides-a-provisional-pick.md)
- [A late refusal dropped a sign-in](bugs/late-refusal-drops-a-sign-in.md)
- [A lone run said that it was waiting for workers](bugs/lone-run-waits-for-workers.md)
- [Reads of long keys made a call that etcd refused, and the store repeated it](bugs/long-keys-fail-others-reads.md)
- [A lost copy of a proposer went back to the same worker, until the breeder gave up](bugs/lost-copy-returns-to-the-same-worker.md)
- [A test on machines that hold several NVLink domains is refused](bugs/machine-of-several-domains-is-refused.md)
- [A measured cable list must be as large as the planned cluster](bugs/measured-fabric-has-the-wrong-size.md)
- [Under `measured`, a cable's name no longer gives its speed](bugs/measured-list-loses-its-cables-names.md)
- [A new field shut 0.6.0 out of its own campaign's files](bugs/new-field-shuts-out-the-old-release.md)
- [Once this release had written a campaign of 0.6.0, no release could rescore it](bugs/new-format-locks-out-the-scoring-release.md)
- [`shortlist` says that "None scores are missing"](bugs/none-scores-are-missing.md)
- [With offers and a limit, a campaign passed its budget without any fault](bugs/offers-pass-the-budget.md)
- [A result of 0.6.0 whose bill had changed could not be exported under its own campaign](bugs/old-bill-cannot-be-exported.md)
- [An older release backs up, restores and serves a newer one's disk](bugs/old-release-restores-newer-data.md)
- [An earlier release's wiring was refused under a new run of its file, or under another offer](bugs/old-wiring-refused-under-a-new-run-or-offer.md)
- [A sound dump cannot be read if one host numbers its adapters differently](bugs/one-hosts-port-names-block-a-dump.md)
- [One offer that could not meet a limit had the whole campaign refused](bugs/one-offer-refuses-its-rivals.md)
- ["Left out" for one row drops every host's row](bugs/one-row-left-out-drops-every-host.md)
- [A `config.json` is refused in place, or as its library now saves it](bugs/ordinary-configs-are-refused.md)
- [With modules in the quote, exported cable lists do not read back](bugs/own-cable-list-is-refused.md)
- [The page dropped a pasted mapping's counts](bugs/page-drops-the-mappings-counts.md)
- [With phases, the workbook's discounts followed no edit](bugs/phased-workbook-discounts-were-constants.md)
- [`GET pick` got 409 while its campaign was being archived](bugs/pick-is-refused-while-archiving.md)
- [A planted lie went uncaught whenever two callers hung up](bugs/planted-lie-is-excused-by-chance.md)
- [The checker of clients' histories missed planted lies by chance](bugs/planted-lies-depend-on-chance.md)
- [The checker of histories wanted a closed campaign to reorder its proposals](bugs/checker-reorders-a-closed-campaigns-proposals.md)
- [The check of fair shares took long scores for starvation](bugs/share-check-counts-saves.md)
- [Pricing one wiring had no limit of work](bugs/pricing-had-no-limit-of-work.md)
- [A question starts new scores after its token is revoked](bugs/question-outlives-its-token.md)
- [A question never leaves a server that has no workers](bugs/question-stays-at-a-server-without-workers.md)
- [A new quote listed a vendor's wiring that it never scored, and did not say so](bugs/quote-after-a-deleted-parent-hides-lost-wirings.md)
- [Redraws lose clicks and focus](bugs/redraws-lose-clicks-and-focus.md)
- [A server keeps every refused upload](bugs/refused-uploads-stay-in-memory.md)
- [A node gives out overwritten pages of its store while another node is removed](bugs/removal-ends-a-donor-s-hold.md)
- [Cancelled campaigns waited beside an ample reserve, and then were all repacked at once](bugs/repacking-takes-turns-by-the-quota-alone.md)
- [`cluster replace` silently removes a sound node that is defragmenting](bugs/replace-removes-a-live-node-at-once.md)
- [A resilience limit near a campaign's best takes thousands of scores to settle](bugs/resilience-limit-takes-thousands-of-scores.md)
- [InfiniBand was hashed](bugs/infiniband-was-hashed.md)
- [Jobs were scattered between distant sites](bugs/jobs-were-scattered-between-sites.md)
- [A submission that was retried after an upgrade got 409](bugs/retry-after-upgrade-refused.md)
- [A revoked worker's results were saved long after the revocation had returned](bugs/revoked-worker-s-results-land-later.md)
- [A new quote whose seeds outgrew one commit raised an internal error](bugs/seeds-outgrow-the-creating-commit.md)
- [A search says `settled` before its fine front is judged](bugs/settled-before-the-fine-front-is-judged.md)
- [Threads that share a client keep returning to a silent server](bugs/shared-client-returns-to-a-silent-server.md)
- [The SimAI export does not say that it drops the links' efficiency](bugs/simai-export-omits-link-efficiency.md)
- [A small extension searched nothing, and resumed none of the limited re-checks](bugs/small-extension-resumes-no-re-checks.md)
- [`run --from` deleted the copied campaign though the new one had stopped while reusing it](bugs/stopped-quote-loses-the-copied-campaign.md)
- [`submit --json` fails after it has made its campaign, and hides the ID](bugs/submit-hides-the-id-of-its-campaign.md)
- [A textbook family's cheaper builds are not re-checked](bugs/textbook-fronts-lose-their-re-checks.md)
- [A thread that could not start for lack of memory counted as a crash](bugs/thread-without-memory-counts-as-a-crash.md)
- [Three checks of records excused too much](bugs/three-checks-excuse-too-much.md)
- [Two eras in a full store are recorded as one](bugs/two-eras-in-a-full-store-share-a-start.md)
- [Bounds that no worker could screen failed the audit, and so blocked archiving](bugs/unscreened-bounds-block-archiving.md)
- [The report for a vendor left out a searched wiring that a user's list has too](bugs/vendor-report-drops-a-searched-list.md)
- [A vendor's file can mark its own counts as checked](bugs/vendors-file-checks-its-own-counts.md)
- [A campaign that waited to be repacked could not be archived once all writes stopped](bugs/waiting-campaign-cannot-be-archived.md)
- [Readers who wait for room each hold a whole answer](bugs/waiting-readers-exhaust-memory.md)
- [`warm` fails, and blames the cache's folder](bugs/warm-fails-on-stale-signatures.md)
- [`warm` succeeded though it had saved no kernel](bugs/warm-succeeds-with-nothing-saved.md)
