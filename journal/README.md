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

- [What may ship where nobody counts](blind-spots.md)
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
- [Deaths and begun requests are counted, not guessed](counted-not-guessed.md)
- [An effect as a share of control](relative-intervals.md)
- [Allowing for other experiments](other-experiments.md)
- [Quantiles in holds](held-quantiles.md)
- [Worse or missing evidence never helps treatment](evidence-never-helps.md)
- [Deciding whether an effect lasts](lasting-verdicts.md)

### The schedule, halts and time

- [One reading of a stop, and requests that come late](one-reading-of-a-stop.md)
- [How far ahead to freeze, and how often](frozen-horizon.md)
- [Format 6: seals say who lacked the arm, and who went unwatched](format-6.md)
- [Format 8, and what else differs from 0.8.0](format-8.md)
- [No clock makes fleet time jump on its own word](no-clock-on-its-own-word.md)
- [A halt is confirmed by receipts](receipts.md)
- [One key guards the catalog](catalog-key.md)
- [A halt needs no quorum](halts-without-quorum.md)
- [Suspend first, and halt on evidence](suspensions.md)
- [Harm that is partial, or slow to heal](quiet-harm.md)
- [A job that keeps time](clockwork.md)
- [The webhook](webhook.md)
- [Fleet time has a keeper](fleet-time.md)
- [Checking a node's clock after the fact](node-clock.md)
- [In doubt, stay on control](stay-on-control.md)
- [What the watch does where it cannot judge](watch-cannot-judge.md)
- [Fleet time never goes back](time-never-goes-back.md)
- [A harm watch with stages, and one test on randomized probes](randomized-probes.md)

### The SDK

- [A death follows from the real exit status](the-real-exit-status.md)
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
- [Two nodes whose `on_flip` drives one setting](shared-on-flip.md) (since replaced)
- [What the middleware may believe, and when a request ends](middleware.md)
- [A small wheel for apps](sdk-wheel.md)
- [The SDK's request path](sdk-request-path.md) (since replaced)
- [A callback changes only its own process](own-settings-only.md)
- [How a node tells of deaths and unrecorded requests](telling-of-deaths.md)
- [The SDK without the GIL](free-threads.md)
- [One relay for each machine, and thin clients](relay.md)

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
- [A reading covers the time since the last](a-reading-covers-a-span.md)
- [Fitting LRU against LFU into ten minutes](valkey-example.md)
- [Targets: one interface, and one function that chooses](targets.md)
- [Counters are declared, and a source has one writer](declared-counters-and-single-writers.md)
- [Measuring from a central store](central-stores.md)
- [A gauge over a counter](cost-as-a-metric.md)
- [Kubernetes objects as targets](kubernetes.md)
- [Whose value a setting has](third-values.md)
- [A cache's turnover](turnover.md)

### Counting and sealing

- [The write path, for nodes that speak rarely](write-path.md)
- [Tallying on the servers or on the nodes](where-to-tally.md)
- [One shard a cluster, one commit a server](group-commit.md)
- [Sums in a seal are exact](exact-sums.md)
- [The fold in numpy or in C](fold-native.md)
- [A bound on everything in a shard](bounded-shard.md)
- [Blocks that wait move to the archive](waiting-blocks.md)
- [Old dedupe marks](old-dedupe-marks.md)
- [When a vanished node leaves the roster](leaving-the-roster.md)
- [Splitting a cluster over shards](splitting-a-cluster.md)
- [What races a split, and lists that are too short](racing-a-split.md)
- [Where the servers' CPU goes](server-cost.md)
- [Format 5: measure deaths, and freeze the old replay rules](format-5.md)
- [The wire and the ledger: one break for all that is planned](wire-and-ledger-plan.md)

### Placement, failover and etcd

- [Doors: a node stays connected, whoever owns its shard](doors.md)
- [A shard's life has names, and its step does nothing by itself](pure-step.md)
- [Plain names, in one step](plain-names.md)
- [Build on the work that never landed, without its features](choice-of-base.md)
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
- [Checksums lie beside the values, and an operator opens an empty install](metadata-checksums.md)
- [A commit that a member applies differently leaves a mark](etcd-marks.md) (left out at the merge)
- [One process, or doors and owners](one-process.md)
- [What an idle install costs](quiet-control.md)
- [Rounds, one tick, and one copy fewer](rounds.md)
- [Busy doors: short turns, and a fixed share for callers](busy-doors.md)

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
- [Placing copies and seats by zone](zones.md)
- [Judging wholeness from the logs](what-the-logs-name.md)
- [Going on after blocks are lost](lost-blocks.md)
- [Rebuilding an install from its packs](rebuild.md)
- [What a rebuild must prove](what-a-rebuild-proves.md)
- [One beginning for four repairs](one-beginning.md)
- [A server tracks only its own packs](own-packs.md)

### Results and interfaces

- [Summaries: no server needs every seal](summaries.md)
- [Reading beside a busy experiment](busy-neighbours.md)
- [The reader: analysis in a process of its own](reader-process.md)
- [Where audits and exports run](audit-and-export.md)
- [The web page](web-page.md)
- [The command line and the experiment file](command-line.md)
- [Metrics, logs and the API's description](monitoring.md)
- [Limits on HTTP callers](http-limits.md)
- [Many teams on one install](teams.md)
- [Experiments are dealt to readers](dealt-readers.md)
- [A Java client with nothing but the JDK](java-client.md)
- [When a fault sends the same bytes as health](same-bytes.md)
- [Spanning regions](regions.md)
- [Reports that stop are not requests that vanish](silent-clusters.md)
- [What a server still costs, and what would lower it](what-a-server-costs.md)
- [What the fixes of 0.5.0 cost](what-fixes-cost.md)
- [Several candidates in one experiment](candidates.md)
- [Launching a winner](launch.md)

### Testing and measuring

- [The seeded simulation, and what it found](simulation.md)
- [Two hundred halts, seen from outside](many-halts.md)
- [Making the suite steady](steady-tests.md)
- [Tests that failed CI by chance](steady-ci.md)
- [The changed tests of 0.9.0, read by someone else](tests-read-for-0-9.md)
- [The tests that had been eased](eased-tests.md)
- [Fixes first, and the features that wait](features-that-wait.md)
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
- [Thirty-three minutes of tests, and the cases that failed on more workers](test-time.md)
- [Holding the record against the promises of 0.6.0](checking-new-promises.md)
- [Three regions at 400 million a second](three-regions.md)
- [Farepath, through to a verdict](farepath-verdict.md)
- [Making the suite steady](steady-tests.md)
- [The outside check of release 0.6.0](promise-check.md)

### One rule for each way in

- [One function decides a verdict](one-function-decides.md)
- [The analysis's known wrong answers](wrong-answers-of-the-analysis.md)
- [One contract for every client](clients-contract.md)
- [One contract for every target](targets-contract.md)
- [Count only sources that say who they are](sources-say-who-they-are.md)
- [A central store goes through the meter of any source](central-through-the-meter.md)
- [Apps apply the setting, and series measure them](apps-that-series-measure.md)
- [Words that agree with their numbers](words-that-agree.md)
- [Hold a process to the names that its kin have](names-that-kin-have.md)
- [Drive a managed cache by a command, and read it by INFO](managed-caches.md)
- [One agent for a target that clusters share](shared-targets.md)
- [A pause is a stop that can be lifted](pauses.md)
- [Opening `rebuild`, `give-up` and `homes`](copies-of-the-metadata.md)

### Speed, sooner verdicts and on-call in 0.8.0

- [Arms on dashboards, acting from the page, and results for managers](on-call.md)
- [Where the time goes](where-the-time-goes.md)
- [Catching up with ten late minutes](catching-up.md)
- [Owners after a fault](owners-after-a-fault.md)
- [Commits between regions: no retries, no second trip, and no idle owner](commit-path.md)
- [An owner's cost with many experiments](many-experiments.md)
- [What the middleware costs an app](middleware-cost.md)
- [Baggage in 300 bytes, in three languages](short-baggage.md)
- [The direct effect on the first day, and the longest hold first](sooner-verdicts.md)
- [The order of holds stays that of 0.8.0](order-of-holds.md)
- [A launch by brute force](brute-force-oracle.md)
- [One quantity](one-quantity.md)
- [Why sound runs are still withheld](withholding-less.md)
- [The servers' fixed costs, and one key for each owner](fixed-costs.md)
- [Groups that share nothing](groups.md)
- [Measuring by a query](queries.md)
- [Quiet times](quiet-times.md)
- [How close the live tests come to their limits](thin-margins.md)
- [A busy server is not dead](busy-is-not-dead.md)
- [Recovery at full size](recovery-at-full-size.md)
- [A last reading of changed tests](tests-read-last.md)
- [What a real fleet costs the servers, and why the work stopped](cost-in-a-real-fleet.md)

### The merge of 0.8.0

- [Merging the parked features with the fixes](merge.md)
- [Merging the agent](merge-agent.md)
- [Merging the analysis](merge-analysis.md)
- [Merging the servers' core](merge-core.md)
- [Merging deploy and the metadata](merge-deploy.md)
- [Merging the SDK, the relay and its clients](merge-node.md)
- [The merge: storage and backups](merge-storage.md)
- [The merge: commands, routes, page and manual](merge-surface.md)
- [One harm watch from two](merge-watch.md)
- [Which ends of a Go or Java process are deaths](endings-in-go-and-java.md)
- [Tests on the wall clock run in a phase of their own](test-phases.md)
- [The first line says what a run could not see](unseen-in-the-first-line.md)
- [A reading of the tests that the merge changed](merge-tests-read.md)
- [A reading of the tests that the three contracts changed](contracts-tests-read.md)
- [A reading of the tests that changed after the renames](tests-read-again.md)

### Seen by a newcomer

- [First use](first-use.md)
- [Reading the code as a newcomer](design-review.md)
- [Cutting the manual](manual.md)
- [Trying the recipes as a new user](recipes.md)

## Bugs

[Each bug](bugs/README.md) has a file.

