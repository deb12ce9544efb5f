# The journal

Each entry records one design decision: the problem, the options with their numbers, and the guesses that were wrong. An entry
describes the code as it was when the decision was made, and [the manual](../README.md#the-manual) describes it today.

Many entries mention *Farepath*, a made-up company whose fleet is our yardstick. It has 40 clusters and 3,000 nodes, and makes 2
million measurements a second. *Tenfold* and *fiftyfold* are ten and fifty times that rate.

## The decisions that mattered most

1. **[The schedule must be able to see a full launch.](staged-coin.md)** The first release called a change better when it slowed a
   shared database, and the next did when that took hours. The default schedule now holds the whole fleet on each arm for days, and
   one interval allows for every way in which an effect could settle.
2. **[Lost data is evidence.](real-loss.md)** A treatment that killed its nodes looked like a win, while two harmless deploys
   looked like the loss of half the data. The analysis now works out what was really lost, and under which arm.
3. **[Slowness must make no work.](doors.md)** A busy server was taken for a broken one, and moving its shards cost each node a
   handshake, until all servers looked broken. A node now stays connected to a door, whoever owns its shard.
4. **[The interval rests on the coin tosses alone.](estimator.md)** A model of the noise was a little more precise, but its
   interval held the truth in only 11% of runs when the effect differed between four clusters.
5. **[Agreement on the schedule does not rest on clocks.](frozen-horizon.md)** Grants stop at a horizon and edits start at it, so
   nothing needs to happen on the network at a flip.
6. **[etcd cannot be trusted with a stale disk.](etcd-guard.md)** Bare etcd lost 100 acknowledged writes of 100 in our test. The
   launcher makes every start safe instead of trying to spot bad disks.
7. **[Nodes speak rarely.](write-path.md)** Messages and commits were four fifths of the servers' cost. Sending every ten seconds
   needed a new rule for when a block may seal.
8. **[Servers keep the tallies, and nodes do not.](where-to-tally.md)** We built both. Tallying on the nodes cost them more than
   it saved the servers, at ordinary rates.
9. **[One assigner places every shard.](one-assigner.md)** When each process made its own plan, etcd's work grew with the square
   of their number, and agreement rested on a pile of delays.
10. **[A large cluster splits by itself.](splitting-a-cluster.md)** One cluster could use only one core, and a quarter of tenfold
    filled it. Its shards now merge their parts into the seal that one would have made.
11. **[A stream has one speaker.](one-speaker.md)** A copied spool could lose an acknowledged measurement, because a free lock was
    taken for proof of a death.
12. **[A measurement can take two bytes.](smaller-batches.md)** Most of what we stored was noise in the low bits, which unbiased
    rounding removes.

## Every entry

### Statistics

- [Research: carry-over, block length and power](01-research-carry-over.md)
- [The staged coin, and one interval for a launch](staged-coin.md)
- [The mixed coin: a schedule that can see a full launch](mixed-coin.md) (since replaced)
- [The estimator: pairs, prediction, and why not GLS](estimator.md)
- [Repeated looks, and checks that must not cry wolf](looks-and-checks.md)
- [What was really lost, and under which arm](real-loss.md)
- [Two lost blocks that hide the harm](silenced-blocks.md)
- [Guardrails that decide](guardrails.md)
- [Setting hours aside without inviting fishing](set-asides.md)
- [Labels: a breakdown with almost no new machinery](labels.md)
- [Calibration: a judge that the estimator cannot lean on](calibration.md)
- [Tables that were read wrongly in silence](reading-tables.md)
- [Long holds: testing the short blocks against them](long-holds.md) (since replaced)

### The schedule, halts and time

- [How far ahead to freeze, and how often](frozen-horizon.md)
- [One key guards the catalog](catalog-key.md)
- [A halt needs no quorum](halts-without-quorum.md)
- [Suspend first, and halt on evidence](suspensions.md)
- [Harm that is partial, or slow to heal](quiet-harm.md)
- [A job that keeps time](clockwork.md)
- [The webhook](webhook.md)
- [Fleet time has a keeper](fleet-time.md)
- [Checking a node's clock after the fact](node-clock.md)

### The SDK

- [The request path in Python or in C](sdk-native.md)
- [The spool, and who finishes a dead process's stream](sdk-spool.md)
- [A stream has one speaker](one-speaker.md)
- [Finding a server again](sdk-reconnecting.md)
- [When a node speaks](when-a-node-speaks.md)
- [Patient nodes, and a flat rate of messages](patient-nodes.md)
- [The design that lost: back pressure, with nodes connected to the owner](back-pressure.md)
- [One shipper for a machine's processes](one-shipper.md)
- [Closing a stream when the process stops](orderly-stop.md)
- [Forks from C, and the GIL](forks-from-c.md)
- [Short-lived workers](short-lived-workers.md)
- [Living beside gevent and eventlet](green-threads.md)
- [Two nodes whose `on_flip` drives one setting](shared-on-flip.md)
- [What the middleware may believe, and when a request ends](middleware.md)
- [A small wheel for apps](sdk-wheel.md)
- [The SDK's request path](sdk-request-path.md) (since replaced)

### The agent

- [Excluding spans for a cache that cannot stamp its replies](unstamping-caches.md)
- [What an agent owes its cache, and who remembers it](control-comes-back.md)
- [How the watchdog knows that it is no longer needed](watchdog.md)
- [One agent for a whole Valkey cluster](following-a-deployment.md)
- [Recording through the agent](agent-records.md)
- [One server, and one record call, under two names](one-server-one-call.md)
- [Nothing starts blind](nothing-starts-blind.md)
- [Measuring with the counters that apps already export](existing-metrics.md)
- [One rule for increases](one-rule-for-increases.md)
- [What one page or export cannot tell](what-a-page-cannot-tell.md)
- [Fitting LRU against LFU into ten minutes](valkey-example.md)

### Counting and sealing

- [The write path, for nodes that speak rarely](write-path.md)
- [Tallying on the servers or on the nodes](where-to-tally.md)
- [One shard a cluster, one commit a server](group-commit.md)
- [Sums in a seal are exact](exact-sums.md)
- [The fold in numpy or in C](fold-native.md)
- [A bound on everything in a shard](bounded-shard.md)
- [Old dedupe marks](old-dedupe-marks.md)
- [When a vanished node leaves the roster](leaving-the-roster.md)
- [Splitting a cluster over shards](splitting-a-cluster.md)
- [What races a split, and lists that are too short](racing-a-split.md)
- [Where the servers' CPU goes](server-cost.md)

### Placement, failover and etcd

- [Doors: a node stays connected, whoever owns its shard](doors.md)
- [A shard's life has names, and its step does nothing by itself](pure-step.md)
- [One assigner, and one heartbeat a server](one-assigner.md)
- [Failover](failover.md)
- [Ten times Farepath](tenfold.md)
- [Fiftyfold is not steady](fiftyfold.md) (since replaced)
- [The waiting room, and what else a recovery wasted](waiting-room.md)
- [A rig that can tell a storm from a stalled sender](storm-rig.md)
- [The race on separate machines](storm-runs.md)
- [The guard against a stale etcd member](etcd-guard.md)
- [Restarting while one member is dead](vacant-seats.md)
- [etcd's settings](etcd-settings.md)
- [One transaction, two stores](metadata-stores.md)
- [The launcher and `up`](launcher.md)
- [Starting quickly after an outage](quick-start.md)
- [Where a server's memory went](server-memory.md)
- [Servers in containers](containers.md)
- [Using every core, and moving shards](workers-and-balance.md) (since replaced)

### Storage

- [Two bytes a measurement](smaller-batches.md)
- [Frames that know their place](packs.md)
- [Repair with no coordinator](repair.md)
- [What a put costs](put-cost.md)
- [Segments on the servers' disks, or in S3](disks-or-s3.md)
- [Retention](retention.md)
- [Getting out of a full disk](full-disk.md)
- [Totals outside experiments, and the forecast of the disk](totals-and-forecast.md)
- [Backup, restore, and who did what](backup.md)

### Results and interfaces

- [Summaries: no server needs every seal](summaries.md)
- [Reading beside a busy experiment](busy-neighbours.md)
- [The reader: analysis in a process of its own](reader-process.md)
- [Where audits and exports run](audit-and-export.md)
- [The web page](web-page.md)
- [The command line and the experiment file](command-line.md)
- [Metrics, logs and the API's description](monitoring.md)
- [Limits on HTTP callers](http-limits.md)

### Testing and measuring

- [The seeded simulation, and what it found](simulation.md)
- [Checks that had been loosened, and what they hid](restored-checks.md)
- [Fault scenarios on real processes](scenarios.md)
- [Faults that the scenarios found](scenario-faults.md)
- [One harness, two judges](one-harness.md)
- [What the code assumes of other systems](assumptions.md)
- [Tests that fail now and then](flaky-tests.md)
- [What starved cores and fresh seeds showed](starved-checks.md)
- [Caches that switch in place, with time counted in requests](fleet-caches.md)
- [Two million requests a second from Python](fleet-load.md)
- [An exact record on the clients' side](fleet-record.md)
- [A stand-in fleet that changes](changing-fleet.md)
- [Measuring a run that spans many machines](large-run.md)
- [Past runs](past-runs.md)

### Seen by a newcomer

- [First use](first-use.md)
- [Reading the code as a newcomer](design-review.md)
- [Cutting the manual](manual.md)

## Bugs

Each says who found the bug, how it showed, its cause, its fix and its test.

- [An address that moved to another server left the first on treatment](bug-address-moved-to-another-server.md)
- [On a full disk the agent accepted calls that it did not keep, or crashed](bug-agent-202-on-a-full-disk.md)
- [An agent's restart sealed a block before its clients' 5 s were up](bug-agent-restart-seals-early.md)
- [Two live agents with one name vouched for each other's caches](bug-agents-of-one-name.md)
- [An agent's write was taken for a rollback by hand](bug-agents-write-taken-for-a-rollback.md)
- [A large analysis could kill the reader](bug-analysis-outgrows-memory.md)
- [analyze shipped a rollout, and runs without twelve hours on treatment](bug-analyze-shipped-a-rollout.md)
- [`audit` passed over damaged late rows](bug-audit-misses-damaged-late-rows.md)
- [A backlog of short blocks got the owner killed for ever](bug-backlog-kills-the-owner.md)
- [Behind a backlog on slow links between servers, nothing was acknowledged for 50 s](bug-backlog-stalls-answers.md)
- [A bad bit in the only server's metadata had published blocks sealed again, empty](bug-bad-bit-in-metadata-seals-again.md)
- [One bad file could stop the only server's writes](bug-bad-file-stops-writes.md)
- [One pack that could not be written stopped the repair of all others](bug-bad-pack-starves-repair.md)
- [Blocks sealed without a source's counts, and named nothing](bug-blocks-sealed-short-unnamed.md)
- [A driver of other settings excused a named cache that was killed](bug-bystander-excuses-a-killed-driver.md)
- [`clock --accept` ran a finished experiment again](bug-clock-accept-reruns-finished-experiment.md)
- [Fleet time jumped while blocks still waited for a node that was cut off](bug-clock-jump-excludes-backlog.md)
- [After a clock was set back, new blocks counted as expired](bug-clock-set-back-expires-new-blocks.md)
- [A cold start hid requests that hung until the flip](bug-cold-start-hid-hung-requests.md)
- [An export that came through two Collectors was counted twice](bug-copies-through-two-collectors.md)
- [Lost summaries, damage inside etcd, and other corners](bug-corners-of-the-servers.md)
- [A counter named X_count had the counter X added to it](bug-count-selector-adds-a-counter.md)
- [Another cluster's new nodes held up every seal](bug-crowded-door-holds-every-seal.md)
- [One cut link between servers kept a dead node from being named](bug-cut-link-excuses-every-silence.md)
- [With one link between servers cut, `halt` failed though all was on control](bug-cut-link-fails-a-halt.md)
- [An old Sentinel primary serves the clients that are cut off with it](bug-cut-off-primary-serves-on.md)
- [A server that took no calls kept its shards, and healthy nodes were named](bug-deaf-server-keeps-shards.md)
- [A death went unnamed if a later span had been named first](bug-death-behind-a-later-span.md)
- [An overlapping deploy paid another cache's debt](bug-deploy-pays-another-cache-s-debt.md)
- [A door that had lost etcd and one peer sent all its nodes away](bug-doors-empty-without-etcd-and-a-peer.md)
- [A drained cluster hid a broken limit in the others](bug-drained-cluster-hides-limit.md)
- [A cluster that was drained during a hold gave a quantile a false effect](bug-drained-cluster-moved-a-quantile.md)
- [A node with a backlog stayed with a dead server for a minute](bug-draining-node-waits-for-a-dead-server.md)
- [An unnamed driver that ended before its first experiment was never missed](bug-driver-ends-before-its-first-experiment.md)
- [A setting that an edit dropped stayed on treatment](bug-dropped-setting-stays-on-treatment.md)
- [Early looks spent 10% of error where the manual said 1%](bug-early-looks-spent-ten-percent.md)
- [A first start could log that the metadata was lost](bug-early-owner-finds-no-metadata.md)
- [Removing a guardrail or a cluster turned harmful into Ship it](bug-edit-cleared-harm.md)
- [Nodes ignored the grants of an install that started again empty](bug-emptied-install-cannot-grant.md)
- [An emptied metadata file started a new install](bug-empty-metadata-starts-afresh.md)
- [`on_flip` could not restore control at SIGTERM, or at an ordinary exit](bug-ending-cannot-run-on-flip.md)
- [Three orderly endings left the stream open](bug-ending-leaves-the-stream-open.md)
- [The guard would have misread the log of etcd 3.7](bug-etcd-37-entries-misread.md)
- [An orderly exit dropped requests that were served](bug-exit-drops-served-requests.md)
- [Three kinds of exit leave treatment on](bug-exit-takes-away-what-on-flip-needs.md)
- [`export` replaced the only copy of expired rows with an empty file](bug-export-destroys-earlier-rows.md)
- [`export` failed for long names](bug-export-fails-on-long-names.md)
- [A server that its Valkey cluster called failed went on serving under either label](bug-failed-cluster-server-still-serves.md)
- [A commit whose last sync failed was acknowledged](bug-failed-sync-acknowledged.md)
- [An `on_flip` that always failed got a verdict](bug-failing-on-flip-gets-a-verdict.md)
- [Seven cases in existing metrics have the same bytes as their opposites](bug-faults-that-look-healthy.md)
- [Too few events gave intervals of almost no width](bug-few-events-had-no-error.md)
- [A first start could strand an etcd member for good](bug-first-start-strands-a-member.md)
- [Fleet time can follow a leap of its keeper's clock](bug-fleet-time-follows-a-leap.md)
- [Errors that flickered were never halted, and could be left to run](bug-flickering-harm.md)
- [A child that was forked under treatment kept the setting for good](bug-forked-child-keeps-treatment.md)
- [A pool's workers kept the request that forked them](bug-forked-worker-keeps-its-request.md)
- [Forked workers counted their parent's past again, or gave one gauge for all](bug-forked-workers-count-their-parent.md)
- [Workers that were forked together were taken for one process](bug-forked-workers-taken-for-one.md)
- [Tiny values broke results, and three edits gave false statements](bug-four-small-faults-in-results.md)
- [A full backup disk could not free itself](bug-full-backup-disk-stays-full.md)
- [A gain that a launch takes back could ship in a fifth of runs](bug-gain-taken-back-shipped.md)
- [A new process was missing from a gauge until its first export, unnamed](bug-gauge-before-a-first-export.md)
- [A gauge's sample from inside a cache's doubt filled included ticks](bug-gauge-sample-in-a-doubt.md)
- [A gauge that is exported only when set dropped out of the sum, and NaN read as 0](bug-gauge-set-on-change.md)
- [analyze read a German sheet a thousand times too large](bug-german-sheet-misread.md)
- [A good backup was replaced by a bad one](bug-good-backup-replaced.md)
- [Accepted experiments made grants that every node rejected](bug-grants-that-no-node-accepts.md)
- [Three servers that grew to five had no quorum after a stop of all](bug-grown-install-never-restarts.md)
- [A guardrail was cleared without the blocks that treatment silenced](bug-guardrail-ignored-silenced-blocks.md)
- [A harmed or doubted guardrail did not stand in the way](bug-guardrail-skipped.md)
- [`halt` exited with 0 over a cache on treatment](bug-halt-over-a-cache-on-treatment.md)
- [`halt` through a server of 0.4.0 overlooked a killed driver](bug-halt-through-an-old-server.md)
- [`halt` passed over a setting that no agent had handed to a successor](bug-halt-trusted-a-successor.md)
- [`halt` exited with 0 while an `on_flip` setting stayed on treatment](bug-halt-trusts-on-flip-nodes.md)
- [Grave harm in a washout passed for a cache that was warming up](bug-harm-in-a-washout-seemed-to-fade.md)
- [The harm watch learned harm as the usual level](bug-harm-learned-as-usual.md)
- [A cut link, a low disk or a dead node blinded the harm watch](bug-harm-watch-blind.md)
- [A server that could not reach S3 stayed the harm watch](bug-harm-watch-without-s3.md)
- [With no quorum, nothing stopped harm before the lease ended](bug-harm-without-a-quorum.md)
- [Harmless experiments were halted for good as harmful](bug-harmless-halted-as-harmful.md)
- [The headline did not tell of a suspension](bug-headline-ignored-a-suspension.md)
- [`mark` showed a scrape URL's token in the history](bug-history-shows-scrape-token.md)
- [`--hits` included another server's past, and named no gap](bug-hits-across-gaps.md)
- [Errors that hovered at a limit were halted at the start](bug-hover-at-the-start-halted.md)
- [A hung target was not named, and a dead one went on counting in gauges](bug-hung-and-dead-targets.md)
- [A hung worker outlived its server, and blocked the next one](bug-hung-worker-outlives-its-server.md)
- [An idle forked child takes 7 s to exit if no server answers](bug-idle-child-exits-slowly.md)
- [An idle forked child took its parent's replies](bug-idle-child-takes-its-parent-s-replies.md)
- [A first retention deleted what young blocks needed](bug-idle-pins-expire-young-blocks.md)
- [A callback that had applied treatment was taken not to drive it](bug-ignored-callback-leaves-treatment-on.md)
- [Importing a server's code turned `_created` off for the whole process](bug-import-turns-off-created.md)
- [An incident before the start, or the harm itself, was taken for usual](bug-incident-before-the-start-was-usual.md)
- [An incident on control gave later harm cover](bug-incident-covered-later-harm.md)
- [An increase that began in a suspension was confirmed once that had lifted](bug-increase-across-a-suspension.md)
- [An interrupted `remove` could not be run again](bug-interrupted-remove.md)
- [An interrupted restore of a split cluster could not be run again](bug-interrupted-restore-of-split-cluster.md)
- [An interrupted rotation skipped a step](bug-interrupted-rotate-skips-a-step.md)
- [An undecided run's interval ignored blocks that treatment silenced](bug-interval-ignored-silenced-blocks.md)
- [A long job voided blocks that it could not have biased](bug-job-lengthened-a-doubt.md)
- [An edit of `keep_raw` hid the blocks that were kept](bug-keep-raw-edit-hides-blocks.md)
- [A driver that was killed just before a flag experiment voided it for good](bug-killed-driver-voids-a-flag.md)
- [Counts that 0.3.0 had exactly were left out as uncertain](bug-known-counts-left-out.md)
- [Kubernetes refused the Secrets of an install on S3](bug-kubernetes-secrets-too-large.md)
- [In a large fleet, one cut link between servers got healthy nodes named](bug-large-fleet-named-for-a-cut-link.md)
- [One large page, or one small OTLP request, stopped the agent's loop](bug-large-page-kills-agent.md)
- [A very late halt made `audit` fail a sound seal](bug-late-halt-breaks-audit.md)
- [After a reboot, late Hellos set fleet time back](bug-late-hello-sets-time-back.md)
- [Requests and nodes that were lost only late in a hold were missed](bug-late-losses-in-a-hold.md)
- [Late rows ignored their experiment's `keep_raw`](bug-late-rows-ignore-keep-raw.md)
- [A leap of a server's clock leaves nodes with no stamp for a minute](bug-leap-leaves-nodes-unstamped.md)
- [An agent that left cleared the debt of the one that stayed](bug-leaving-agent-cleared-the-debt.md)
- [Spells without treatment keep real harm from its final halt](bug-lesser-spells-keep-harm-from-its-halt.md)
- [A cluster that was left alone seemed to have carry-over](bug-lone-cluster-seemed-to-carry-over.md)
- [A verified backup of a long history could not be restored](bug-long-history-cannot-be-restored.md)
- [A long request across an agent's flip was included under the other arm](bug-long-request-across-a-flip.md)
- [Agents that each scraped their own 127.0.0.1 counted one machine](bug-loopback-targets-count-one-machine.md)
- [A backup lacked the readable steps after a lost chapter](bug-lost-chapter-cuts-off-later-steps.md)
- [An observed counter's past was included if its first export was lost](bug-lost-first-export-counts-a-past.md)
- [Reads failed until a restore if every copy of a summary was lost](bug-lost-summaries.md)
- [Many long cluster names crashed every server for good](bug-many-clusters-crash-the-assigner.md)
- [Credentials within the limits crashed the workers for good](bug-many-credentials-kill-the-workers.md)
- [`mark --gone` shut out a healthy node](bug-mark-gone-shuts-out-a-healthy-node.md)
- [A mark had a healthy agent named missing](bug-mark-names-a-healthy-agent.md)
- [A neighbour's exit undid a machine's setting under included requests](bug-neighbour-s-exit-undoes-a-machine-s-setting.md)
- [One large response on a new route cost a healthy service a whole interval](bug-new-route-loses-an-interval.md)
- [A restart put an observed counter's whole past into one block](bug-observed-counter-counts-its-past.md)
- [An ended experiment's control was applied over its successor's treatment](bug-old-control-over-next-treatment.md)
- [An agent's old folder undid a value that had been shipped](bug-old-folder-beat-the-ledger.md)
- [A callback that needed one of the loop's tasks left treatment on at exit](bug-on-flip-needs-a-cancelled-task.md)
- [A driver's restart left apps' requests included as treatment](bug-on-flip-restart-mislabels-apps.md)
- [One bad bit ended all backups, and `--verify` stopped at a bad sector](bug-one-bad-bit-ends-backups.md)
- [A server with one bad link took a healthy server's vote away](bug-one-launcher-unseats-a-healthy-member.md)
- [A corrected clock, or one point dated ahead, moved requests under the other arm](bug-otlp-clock-moves-requests.md)
- [Deltas were lost, unnamed, while their agent restarted](bug-otlp-port-away-unnamed.md)
- [An outage of etcd was taken for hung requests](bug-outage-taken-for-a-hang.md)
- [Two agents of one name counted the same lookups twice](bug-overlapping-agents-count-twice.md)
- [The page and `status` said things that were not so](bug-page-false-statements.md)
- [The page and the first line said untrue things beside a verdict](bug-page-misstated-a-verdict.md)
- [A partial halt was dated by one server's wall clock](bug-partial-halt-dated-by-wall-clock.md)
- [A driver that stood alone for a moment used up another cache's place](bug-passing-driver-takes-a-place.md)
- [Returning harm was waited out for longer than a block](bug-patience-outlasted-short-blocks.md)
- [A paused or starved door kept a halt from its nodes](bug-paused-door-delays-a-halt.md)
- [A time keeper whose clock stood still set the whole fleet back](bug-paused-keeper-sets-time-back.md)
- [An edit that was pending at a halt was applied after it](bug-pending-edit-applied-after-halt.md)
- [Pins piled up until nothing could expire](bug-pins-stop-expiry.md)
- [plan promised 80% power for a quantile, or from hourly history, and gave far less](bug-plan-promised-too-much.md)
- [plan ran for minutes on a pilot with blocks of a second](bug-plan-ran-for-minutes.md)
- [Workers that became another user had no spool](bug-preloaded-workers-have-no-spool.md)
- [The OpenFeature provider answered from another node's request](bug-provider-uses-another-nodes-request.md)
- [Jobs that were queued in a thread pool at the main thread's end ran control](bug-queued-jobs-lose-their-arm.md)
- [A rare error was included where the successes beside it were washout](bug-rare-delta-starts-late.md)
- [A ratio's effect by cluster had the wrong sign](bug-ratio-by-cluster-wrong-sign.md)
- [A ratio was centred on blocks that its estimate left out](bug-ratio-centred-on-other-blocks.md)
- [A server that rebooted beside a paused keeper set the whole fleet's time back](bug-reboot-beside-a-paused-keeper.md)
- [`recover` claimed a quorum that never came](bug-recover-claims-a-quorum.md)
- [A refused connection was taken for a cache that serves nothing](bug-refusal-taken-for-a-stopped-cache.md)
- [A release at the hour when holds flip gave verdicts on no effect](bug-releases-at-the-hour-of-a-flip.md)
- [A cut-off agent that had been replaced set treatment after `halt` exited with 0](bug-replaced-agent-sets-treatment-after-a-halt.md)
- [A new replica served before its Sentinel listed it](bug-replica-served-before-it-was-listed.md)
- [analyze shipped harm from a German sheet that had been saved again](bug-resaved-thousands-shipped-harm.md)
- [A restart after a crash voided the experiment](bug-restart-after-a-crash-voids-the-experiment.md)
- [A leak shipped if a restart cut it short](bug-restart-hid-a-leak.md)
- [A restarted agent forgot a write that had yet to land](bug-restarted-agent-forgot-a-write.md)
- [An agent that was restarted with a new `--setting` never excluded anything again](bug-restarted-agent-never-excludes.md)
- [A cache that only restarted as its agent stopped was retired](bug-restarting-cache-was-retired.md)
- [A restore of a backup from after a jump back by 0.4.0 stopped its shards](bug-restore-after-an-old-jump-back.md)
- [A restore undid a shipped setting, or forgot that a cache could be on treatment](bug-restore-and-agents-debts.md)
- [A restore copied its backup unchecked](bug-restore-copies-unchecked.md)
- [After one bad bit in a checkpoint, a restore dropped all of a cluster's raw rows](bug-restore-drops-rows-behind-a-bad-state.md)
- [A restore after a jump back by 0.4.0 ends a finished experiment](bug-restore-ends-a-finished-experiment.md)
- [A restore forgave every `on_flip` node](bug-restore-forgives-drivers.md)
- [A restore onto servers of 0.4.0 succeeded, and no cluster could work](bug-restore-onto-old-servers.md)
- [An install that had waited an hour refused its restore](bug-restore-refuses-install-that-waited.md)
- [A server that was made for a restore took no halt without a quorum](bug-restore-server-waits-before-listening.md)
- [Raw rows were deleted long after retention was turned off](bug-retention-off-still-deletes.md)
- [A callback that returned a coroutine counted as applied](bug-returned-coroutine-counts-as-applied.md)
- [A reused seed address made the agent drive another deployment](bug-reused-seed-address.md)
- [A record call that was written anew counted again at another agent](bug-rewritten-call-counts-twice.md)
- [A ring of blocked calls stops all acknowledgements](bug-ring-of-blocked-calls.md)
- [In a rolling upgrade, some clusters stopped sealing](bug-rolling-upgrade-stops-clusters.md)
- [After a credential's rotation, mixed requests were included](bug-rotation-breaks-baggage.md)
- [After a token was rotated, agents refused each other's stamps](bug-rotation-splits-agents-stamps.md)
- [Rotating the certificates stranded every spool](bug-rotation-strands-spools.md)
- [A scenario blamed its nodes for a jump of the wall clock](bug-scenarios-judged-by-the-wall-clock.md)
- [Seals lack a node that was born in a cut, or a cut-off clone, and name nobody](bug-seals-lack-unknown-nodes.md)
- [After fleet time went back a second time, sealed blocks could not be audited or exported](bug-second-jump-back-hides-blocks.md)
- [A server that could not reach S3 was given shards, and kept them](bug-server-without-s3-keeps-shards.md)
- [After a clock was set back, caches and sources stayed in the future](bug-set-back-clock-leaves-future-times.md)
- [A driver that exited while cut off undid the others' treatment](bug-shared-driver-exits-in-a-cut.md)
- [After a short pause of a server's machine, rows were included in the wrong block](bug-short-pause-misdates-rows.md)
- [A treatment that silenced its clusters late in a hold shipped](bug-silent-holds-shipped.md)
- [The simulator's operator marks live nodes, and seed 5250 misses its limit](bug-simulated-operator-marks-live-nodes.md)
- [Correcting one server's clock excluded healthy nodes' rows](bug-slewed-server-excludes-the-fleet.md)
- [Harm that heals slowly was never halted among ordinary incidents](bug-slow-harm-among-incidents.md)
- [Harm that creeps or heals slowly runs for hours](bug-slow-harm.md)
- [Over a slow link, rows from the washout were included](bug-slow-link-misdates-rows.md)
- [Requests that outlasted their block took their harm to the other arm](bug-slow-requests-charged-to-control.md)
- [Slow disks or a slow store stopped writes and seals altogether](bug-slow-stores-stop-everything.md)
- [A node on a slow uplink never delivered its backlog, and held every seal](bug-slow-uplink-holds-every-seal.md)
- [In a washout, any slowdown excused a hang](bug-slowdown-excused-a-hang.md)
- [Many quiet nodes on one crowded uplink never delivered their backlog](bug-small-batches-never-drain.md)
- [The SDK missed broken responses, and dropped some numbers and labels](bug-small-losses-in-the-sdk.md)
- [Deltas in a split export were answered with 200 and dropped](bug-split-deltas-dropped.md)
- [A healthy process with a split export was named dead at every export](bug-split-export-taken-for-deaths.md)
- [A node that stalled as it connected gave up on a server that had answered](bug-stall-before-a-wait-times-out.md)
- [A standby exporter never took over from a dead one](bug-standby-exporter-never-takes-over.md)
- [Fleet time was steered while blocks waited, and part of a late backlog was excluded](bug-steering-excludes-a-backlog.md)
- [Suspended time counted as treatment, so harm shipped after an outage](bug-suspended-time-diluted-harm.md)
- [A run that was suspended throughout was told to fix its recording](bug-suspension-blamed-the-recording.md)
- [Harm ran on when the watch changed servers](bug-takeover-lost-harm.md)
- [Tests were eased, and the manual dropped promises, without a word](bug-tests-and-manual-were-eased.md)
- [analyze counted a spreadsheet's total as a cluster](bug-total-counted-as-a-cluster.md)
- [Two deployments under one name retired each other's servers](bug-two-deployments-one-name.md)
- [Two instruments with one name were counted as one](bug-two-instruments-with-one-name.md)
- [An edit that was undone before it took effect broke results for good](bug-undone-edit-broke-results.md)
- [Two caches' drivers with no names counted as one](bug-unnamed-drivers-count-as-one.md)
- [An unreadable experiment's rows were acknowledged and discarded](bug-unreadable-experiment-drops-rows.md)
- [An upgrade changed the plans of stored experiments](bug-upgrade-changes-plans.md)
- [The upgrade from 0.3.0 locked stored experiments for good](bug-upgrade-locks-stored-experiments.md)
- [An upgraded agent counted a local target twice, and named it missing](bug-upgraded-agent-counts-twice.md)
- [An agent vouched while a dropped setting was still on treatment](bug-vouched-over-a-dropped-setting.md)
- [`wait` and `remove` hung when a pack expired before its repair](bug-wait-hangs-when-packs-expire.md)
- [What a ratio's upper series counted in the washout was included in the kept window](bug-washout-leaks-into-ratio.md)
- [A watch that keeps restarting lifts no suspension, and found no harm](bug-watch-keeps-restarting.md)
- [A killed agent's watchdog fought the agent that stayed](bug-watchdog-fights-the-next-agent.md)
- [A withdrawal over 64 MiB stopped its shard for good](bug-withdrawal-too-large.md)
- [Restarted servers took the time of one that had been paused, and sealed blocks ran again](bug-woken-server-runs-sealed-blocks-again.md)
- [A server with `--work-dir` forgot that it had had data](bug-work-dir-forgets-data.md)
- [The check of doors and owners lost 3,147 connections to a paused owner](bug-workers-check-lost-connections.md)
- [Nodes that were a minute old hid the loss of half of traffic](bug-young-nodes-hid-a-hang.md)
