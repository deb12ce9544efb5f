# Bugs

Each says who found the bug, how it showed, its cause, its fix and its test.

- [An absurd `first_block` killed a scan](absurd-first-block-kills-a-scan.md)
- [A call that got 202 could be lost](accepted-call-is-lost.md)
- [An address that moved to another server left the first on treatment](address-moved-to-another-server.md)
- [On a full disk the agent accepted calls that it did not keep, or crashed](agent-202-on-a-full-disk.md)
- [The agent deleted a pod that was on control](agent-deletes-a-pod-on-control.md)
- [On a busy machine the agent's watchdog killed it](agent-lists-every-socket.md)
- [An agent's restart sealed a block before its clients' 5 s were up](agent-restart-seals-early.md)
- [A restarted agent undid the team's hotfix](agent-undoes-a-hotfix.md)
- [The agent vouched from the server that its address had left](agent-vouches-from-the-server-that-an-address-left.md)
- [Two live agents with one name vouched for each other's caches](agents-of-one-name.md)
- [An agent's write was taken for a rollback by hand](agents-write-taken-for-a-rollback.md)
- [The webhook missed a new alert, and repeated an old one](alerts-missed-and-repeated.md)
- [All servers came back from older disks in silence](all-servers-rolled-back.md)
- [A large analysis could kill the reader](analysis-outgrows-memory.md)
- [analyze shipped a rollout, and runs without twelve hours on treatment](analyze-shipped-a-rollout.md)
- [Asking for a wrong name counted as applying every experiment](any-ask-applied-everything.md)
- [Under ASGI, a client's hang-up was not `abandoned`, and could be an `error`](asgi-hang-up-unseen.md)
- [`audit` passed over damaged late rows](audit-misses-damaged-late-rows.md)
- [A damaged checkpoint fails some scans of sound blocks (open)](audit-passes-a-damaged-checkpoint.md)
- [A background task that raised made a whole stream an error](background-task-made-a-stream-an-error.md)
- [A backlog of short blocks got the owner killed for ever](backlog-kills-the-owner.md)
- [Behind a backlog on slow links between servers, nothing was acknowledged for 50 s](backlog-stalls-answers.md)
- [A backup did not name a damaged experiment](backup-calls-a-damaged-experiment-whole.md)
- [The backup unit failed once its folder had many packs](backup-unit-has-no-temporary-folder.md)
- [A bad bit in the only server's metadata had published blocks sealed again, empty](bad-bit-in-metadata-seals-again.md)
- [One bad file could stop the only server's writes](bad-file-stops-writes.md)
- [One pack that could not be written stopped the repair of all others](bad-pack-starves-repair.md)
- [A bad sector in one etcd database is taken for another history](bad-sector-is-taken-for-another-history.md)
- [The baggage of a caller that has reached no server is ignored](baggage-before-a-first-grant.md)
- [One slow moment on control made an incident usual again](blip-made-an-incident-usual.md)
- [A block that sealed before its agent had started passed for treatment](block-seals-before-its-agent.md)
- [Blocks sealed without a source's counts, and named nothing](blocks-sealed-short-unnamed.md)
- [A WSGI file response that broke off was no error](broken-file-response.md)
- [A busy server was still taken for dead while all were busy](busy-assigner-taken-for-dead.md)
- [A busy cache passes for paused, so the helpers that it kills are deaths (open)](busy-cache-passes-for-paused.md)
- [A driver of other settings excused a named cache that was killed](bystander-excuses-a-killed-driver.md)
- [A cache that was cut off before its first report excluded nothing](cache-cut-off-as-it-registers.md)
- [A cache that was measured by its hits could never ship](cache-with-hits-could-not-ship.md)
- [Two kinds of cache served control, and their cluster's rows counted as treatment](caches-that-never-vouched.md)
- [One canary vouches for its cluster](canary-vouches-for-its-cluster.md)
- [A change that is undone between two `--read`s goes unseen](change-undone-between-two-reads.md)
- [The chart's lone server served a snapshot of its volume](chart-s-lone-server-serves-an-older-volume.md)
- [The check showed a sum as a mean, and passed a broken limit](check-misreads-sums-and-limits.md)
- [Two faults of children that are forked on treatment](children-forked-on-treatment.md)
- [A named client that was killed with its agent was no death](client-killed-with-its-agent.md)
- [`clock --accept` ran a finished experiment again](clock-accept-reruns-finished-experiment.md)
- [Fleet time jumped while blocks still waited for a node that was cut off](clock-jump-excludes-backlog.md)
- [After a clock was set back, new blocks counted as expired](clock-set-back-expires-new-blocks.md)
- [A closed stream was taken for an ended process](closed-on-treatment.md)
- [A cluster that had left its home still stopped with it](cluster-rests-on-its-former-home.md)
- [A cluster that lacked the error counter counted as having no errors](cluster-without-a-counter-reads-zero.md)
- [A cold start hid requests that hung until the flip](cold-start-hid-hung-requests.md)
- [A command on S3 could abort after its work](command-aborts-after-its-work.md)
- [A command needed a temporary folder, and its failure lost its cause](command-output-stood-in-the-way.md)
- [The pods of a ConfigMap never reached control](config-map-pods-never-reach-control.md)
- [A confirmed halt was later called unheard](confirmed-halt-is-called-unheard.md)
- [An export that came through two Collectors was counted twice](copies-through-two-collectors.md)
- [Lost summaries, damage inside etcd, and other corners](corners-of-the-servers.md)
- [A counter named X_count had the counter X added to it](count-selector-adds-a-counter.md)
- [A crash just after a flip was charged to control](crash-after-a-flip-is-controls.md)
- [A client's crash was no death if its agent was restarted with it](crash-that-stops-its-agent.md)
- [Crashes shipped where nobody would report them](crashes-shipped-where-nobody-watched.md)
- [A treatment that crashed in every block shipped, depending on how the app ended](crashes-that-were-no-deaths.md)
- [Another cluster's new nodes held up every seal](crowded-door-holds-every-seal.md)
- [One cut link between servers kept a dead node from being named](cut-link-excuses-every-silence.md)
- [With one link between servers cut, `halt` failed though all was on control](cut-link-fails-a-halt.md)
- [A cache that is cut off for long stops excluding its cluster](cut-off-cache-stops-excluding.md)
- [An old Sentinel primary serves the clients that are cut off with it](cut-off-primary-serves-on.md)
- [A page that was cut at a line's end dropped gauges in silence](cut-page-drops-gauges.md)
- [Under a relay, the SDK read and closed a daemon's own sockets](daemon-loses-its-sockets.md)
- [The daily cycle hid hangs that nobody counts](daily-cycle-hid-hangs.md)
- [Damage to a live page was counted, and damage to children's rows went unnamed](damage-that-a-spool-passed-over.md)
- [A damaged leader and its copy outvoted the last sound member](damaged-leader-outvotes-the-sound-member.md)
- [One bad byte in a lost block stopped the whole export](damaged-lost-block-stops-export.md)
- [An etcd member with a damaged key served stale entries, and confirmed refused commits](damaged-member-confirms-refused-commits.md)
- [After a rollback of over a day, published blocks were sealed again](day-old-rollback-seals-again.md)
- [`status` said that a node which died on treatment was kept on control](dead-node-is-said-to-be-on-control.md)
- [A server that took no calls kept its shards, and healthy nodes were named](deaf-server-keeps-shards.md)
- [A death went unnamed if a later span had been named first](death-behind-a-later-span.md)
- [Crashes shipped behind an exporter, behind a Collector, and under a lasting id](deaths-behind-exporters-and-collectors.md)
- [Default settings suspended a healthy run](defaults-suspend-a-healthy-run.md)
- [`demo` could skip a block's line of progress](demo-skips-a-block.md)
- [An overlapping deploy paid another cache's debt](deploy-pays-another-cache-s-debt.md)
- [A deploy was taken for a rollback by hand](deploy-taken-for-a-rollback.md)
- [A disk that `recover` left out leads at the next restart](disk-left-out-by-recover-leads.md)
- [One disk of another history erased the metadata on all three servers](disk-of-another-history-takes-over.md)
- [A door that was out of descriptors got healthy nodes named missing](door-out-of-descriptors.md)
- [A door that had lost etcd and one peer sent all its nodes away](doors-empty-without-etcd-and-a-peer.md)
- [A drained cluster hid a broken limit in the others](drained-cluster-hides-limit.md)
- [A cluster that was drained during a hold gave a quantile a false effect](drained-cluster-moved-a-quantile.md)
- [A node with a backlog stayed with a dead server for a minute](draining-node-waits-for-a-dead-server.md)
- [An unnamed driver that ended before its first experiment was never missed](driver-ends-before-its-first-experiment.md)
- [A setting that an edit dropped stayed on treatment](dropped-setting-stays-on-treatment.md)
- [Early looks spent 10% of error where the manual said 1%](early-looks-spent-ten-percent.md)
- [A first start could log that the metadata was lost](early-owner-finds-no-metadata.md)
- [Removing a guardrail or a cluster turned harmful into Ship it](edit-cleared-harm.md)
- [Nodes that are cut off have no thresholds after an edit, or before the start](edit-disarms-cut-off-nodes.md)
- [An edit ran treatment on a paused cluster](edit-runs-treatment-on-a-paused-cluster.md)
- [`remove` blamed a sound server during an election](election-blames-a-sound-server.md)
- [Nodes ignored the grants of an install that started again empty](emptied-install-cannot-grant.md)
- [A majority of etcd's members returned with empty disks, and nobody was told](emptied-majority-rejoins-in-silence.md)
- [An emptied metadata file started a new install](empty-metadata-starts-afresh.md)
- [A run that ended while suspended was advised to run again](ended-while-suspended.md)
- [`on_flip` could not restore control at SIGTERM, or at an ordinary exit](ending-cannot-run-on-flip.md)
- [Three orderly endings left the stream open](ending-leaves-the-stream-open.md)
- [The guard would have misread the log of etcd 3.7](etcd-37-entries-misread.md)
- [An orderly exit dropped requests that were served](exit-drops-served-requests.md)
- [Three kinds of exit leave treatment on](exit-takes-away-what-on-flip-needs.md)
- [Servers with an expired certificate sealed without the nodes that it kept out](expired-certificate-names-nodes-missing.md)
- [Errors in a series that expires read as 0](expired-errors-read-as-zero.md)
- [A ratio stayed refused after its series had stopped expiring](expiry-refusal-outlives-its-cause.md)
- [After a restore, an export into a used folder moved expired rows aside](export-after-restore-moves-expired-rows.md)
- [`export` replaced the only copy of expired rows with an empty file](export-destroys-earlier-rows.md)
- [`export` failed for long names](export-fails-on-long-names.md)
- [About 250 OTLP exporters stopped an agent that could open 1,024 files](exporters-use-up-descriptors.md)
- [A server that its Valkey cluster called failed went on serving under either label](failed-cluster-server-still-serves.md)
- [Under OpenFeature, rows vanished while a relay was away](failed-evaluation-drops-its-row.md)
- [A commit whose last sync failed was acknowledged](failed-sync-acknowledged.md)
- [An `on_flip` that always failed got a verdict](failing-on-flip-gets-a-verdict.md)
- [`status` reported a false loss after a restart](false-loss-after-a-restart.md)
- [Seven cases in existing metrics have the same bytes as their opposites](faults-that-look-healthy.md)
- [Behind `/federate`, a crash that missed a scrape was no death](federated-crash-misses-a-scrape.md)
- [Behind `/federate`, treatment's crashes were charged to control](federated-crash-was-charged-to-control.md)
- [Behind `/federate`, a gauge's mean was a sum](federated-mean-was-a-sum.md)
- [Too few events gave intervals of almost no width](few-events-had-no-error.md)
- [Three ways in which the first line misled](first-line-misled.md)
- [A first start could strand an etcd member for good](first-start-strands-a-member.md)
- [Fleet time can follow a leap of its keeper's clock](fleet-time-follows-a-leap.md)
- [Errors that flickered were never halted, and could be left to run](flickering-harm.md)
- [A flip overtook a slow reading, and a healthy run was withheld](flip-overtakes-a-reading.md)
- [A flipped bit in a killed node's page is counted as a value](flipped-bit-in-a-page.md)
- [The data folder from before a restore was served as current](folder-from-before-a-restore-served.md)
- [With no GIL, a forked child could hang](forked-child-hangs-with-no-gil.md)
- [A child that was forked under treatment kept the setting for good](forked-child-keeps-treatment.md)
- [A pool's workers kept the request that forked them](forked-worker-keeps-its-request.md)
- [Forked workers counted their parent's past again, or gave one gauge for all](forked-workers-count-their-parent.md)
- [Workers that were forked together were taken for one process](forked-workers-taken-for-one.md)
- [Tiny values broke results, and three edits gave false statements](four-small-faults-in-results.md)
- [After `fsGroup`, no spool was delivered and no agent started](fs-group-strands-the-spool.md)
- [A full backup disk could not free itself](full-backup-disk-stays-full.md)
- [A full Btrfs or ZFS disk beneath an overlay can kill the app (open)](full-disk-beneath-an-overlay.md)
- [A full disk kept a halt from being confirmed](full-disk-held-back-receipts.md)
- [A gain that a launch takes back could ship in a fifth of runs](gain-taken-back-shipped.md)
- [A new process was missing from a gauge until its first export, unnamed](gauge-before-a-first-export.md)
- [Harm to a gauge in the washout, or in excluded time, was never looked at](gauge-harm-in-the-washout-ships.md)
- [A gauge's sample from inside a cache's doubt filled included ticks](gauge-sample-in-a-doubt.md)
- [A gauge that is exported only when set dropped out of the sum, and NaN read as 0](gauge-set-on-change.md)
- [A gauge made an unmeasured cluster pass for measured](gauge-vouches-for-a-cluster.md)
- [analyze read a German sheet a thousand times too large](german-sheet-misread.md)
- [`give-up` crashed on a cluster with 120 experiments](give-up-crashes-on-a-full-cluster.md)
- [`give-up` failed on an object that the store could not serve](give-up-fails-on-an-unserved-object.md)
- [`give-up` forgot a node that was cut off](give-up-forgets-nodes.md)
- [`give-up` never finished if a page of tallies was lost](give-up-races-a-live-owner.md)
- [A good backup was replaced by a bad one](good-backup-replaced.md)
- [A Granian worker that never stopped](granian-lost-sigterm.md)
- [Accepted experiments made grants that every node rejected](grants-that-no-node-accepts.md)
- [Three servers that grew to five had no quorum after a stop of all](grown-install-never-restarts.md)
- [A guardrail cleared without the values that could harm it](guardrail-cleared-without-its-values.md)
- [A guardrail was cleared without the blocks that treatment silenced](guardrail-ignored-silenced-blocks.md)
- [A harmed or doubted guardrail did not stand in the way](guardrail-skipped.md)
- [Guardrails were cleared wrongly](guardrails-were-cleared-wrongly.md)
- [Half an emoji got 400 for a whole record call](half-an-emoji-refuses-a-call.md)
- [After a restore, `halt` exited with 0 while the fleet ran treatment](halt-after-a-restore.md)
- [A confirmed halt was named again while its successor changed the same setting](halt-blamed-for-its-successor.md)
- [A halt gave `--apply` only some settings, and the manual's script deleted the rest](halt-deletes-a-setting.md)
- [The manual's halt file did nothing to a relay's clients](halt-file-misses-a-relay.md)
- [`halt` forgets a server, or waits for a hung `--read`](halt-forgets-a-target.md)
- [`halt` gave no time to an owner that changed late in its wait](halt-gave-a-late-owner-no-time.md)
- [A halt that waited for a rebuild erased the run's seals](halt-in-a-rebuild-erases-seals.md)
- [After a restore, `halt` passed over a cluster that a lost edit had added](halt-misses-a-cluster-added-after-the-backup.md)
- [`halt` exited with 0 over a cache on treatment](halt-over-a-cache-on-treatment.md)
- [A report of `halt` exiting with 0 over a node that had just frozen (not reproduced)](halt-over-a-node-that-had-just-frozen.md)
- [`halt` through a server of 0.4.0 overlooked a killed driver](halt-through-an-old-server.md)
- [`halt` passed over a setting that no agent had handed to a successor](halt-trusted-a-successor.md)
- [`halt` exited with 0 while a node that never heard of it handed out treatment](halt-trusts-a-late-batch.md)
- [`halt` exited with 0 while an `on_flip` setting stayed on treatment](halt-trusts-on-flip-nodes.md)
- [After a restore, `halt` trusted the lease that the backup had](halt-trusts-the-lease-in-a-backup.md)
- [A halt's block had two labels](halted-block-had-two-labels.md)
- [At the limit of 64, a halted experiment pushed a running one out of the grant](halted-run-takes-a-running-ones-grant.md)
- [A process that hung at its first request was in no count](hang-at-the-first-request.md)
- [Grave harm in a washout passed for a cache that was warming up](harm-in-a-washout-seemed-to-fade.md)
- [The harm watch learned harm as the usual level](harm-learned-as-usual.md)
- [Harm that the counts of deaths and requests miss](harm-that-counts-miss.md)
- [A cut link, a low disk or a dead node blinded the harm watch](harm-watch-blind.md)
- [A server that could not reach S3 stayed the harm watch](harm-watch-without-s3.md)
- [With no quorum, nothing stopped harm before the lease ended](harm-without-a-quorum.md)
- [Harmless changes were convicted](harmless-changes-were-convicted.md)
- [Harmless experiments were halted for good as harmful](harmless-halted-as-harmful.md)
- [The headline did not tell of a suspension](headline-ignored-a-suspension.md)
- [Open: clones delay a cluster that is catching up, one after another](held-back-clones-delay-seals.md)
- [The time for which a server held a node back counted as its silence](held-back-is-not-silent.md)
- [With no boot id, a kill lost rows and was no death](hidden-boot-id-loses-rows.md)
- [After a restore, `history` denied a run that took place](history-denies-a-restored-run.md)
- [`mark` showed a scrape URL's token in the history](history-shows-scrape-token.md)
- [`--hits` included another server's past, and named no gap](hits-across-gaps.md)
- [`--hits` dropped lookups at a tenth of its limit](hits-dropped-far-below-their-limit.md)
- [While a home was down, nothing expired anywhere](home-that-is-down-stops-expiry.md)
- [The chart's hook hung after the servers' token was rotated](hook-hangs-after-token-rotation.md)
- [The chart's hook overlooked a free etcd seat](hook-overlooks-a-free-seat.md)
- [An hourly job or a burst reversed the answer](hourly-job-reversed-the-answer.md)
- [Errors that hovered at a limit were halted at the start](hover-at-the-start-halted.md)
- [A hung target was not named, and a dead one went on counting in gauges](hung-and-dead-targets.md)
- [A hung `--read` outlived its killed agent](hung-read-outlives-its-agent.md)
- [A hung worker outlived its server, and blocked the next one](hung-worker-outlives-its-server.md)
- [An idle forked child takes 7 s to exit if no server answers](idle-child-exits-slowly.md)
- [An idle forked worker kept treatment after `halt` exited with 0](idle-child-keeps-treatment.md)
- [An idle forked child took its parent's replies](idle-child-takes-its-parent-s-replies.md)
- [A first retention deleted what young blocks needed](idle-pins-expire-young-blocks.md)
- [An idle replica, or a second service, is taken for a rename](idle-replica-is-taken-for-a-rename.md)
- [A callback that had applied treatment was taken not to drive it](ignored-callback-leaves-treatment-on.md)
- [Importing a server's code turned `_created` off for the whole process](import-turns-off-created.md)
- [A histogram's sum was believed though its buckets ruled it out](impossible-sum-was-believed.md)
- [An incident before the start, or the harm itself, was taken for usual](incident-before-the-start-was-usual.md)
- [An incident on control gave later harm cover](incident-covered-later-harm.md)
- [An increase that began in a suspension was confirmed once that had lifted](increase-across-a-suspension.md)
- [A wall clock that was ahead at `init` made later experiments seem restored](init-dates-its-opening-by-one-wall-clock.md)
- [An interrupted backup hid that a pack was missing](interrupted-mending-hides-holes.md)
- [An interrupted `remove` could not be run again](interrupted-remove.md)
- [An interrupted restore of a split cluster could not be run again](interrupted-restore-of-split-cluster.md)
- [An interrupted rotation skipped a step](interrupted-rotate-skips-a-step.md)
- [An undecided run's interval ignored blocks that treatment silenced](interval-ignored-silenced-blocks.md)
- [A long job voided blocks that it could not have biased](job-lengthened-a-doubt.md)
- [After a jump ahead, `halt` exited with 0 over a cut-off node on treatment](jump-ahead-ends-a-halt-s-warning.md)
- [An edit of `keep_raw` hid the blocks that were kept](keep-raw-edit-hides-blocks.md)
- [A new install never started if it was killed in its first second](kill-at-the-first-founding.md)
- [A driver that was killed just before a flag experiment voided it for good](killed-driver-voids-a-flag.md)
- [The deaths of children were lost with their parent](killed-parent-s-children.md)
- [Counts that 0.3.0 had exactly were left out as uncertain](known-counts-left-out.md)
- [Kubernetes refused the Secrets of an install on S3](kubernetes-secrets-too-large.md)
- [In a large fleet, one cut link between servers got healthy nodes named](large-fleet-named-for-a-cut-link.md)
- [One large page, or one small OTLP request, stopped the agent's loop](large-page-kills-agent.md)
- [A repeated `apply` undid a later edit](late-apply-undoes-an-edit.md)
- [The last servers to catch up were taken for slow](last-to-catch-up-taken-for-slow.md)
- [A late cluster sealed without its new series](late-cluster-lacks-new-series.md)
- [A very late halt made `audit` fail a sound seal](late-halt-breaks-audit.md)
- [After a reboot, late Hellos set fleet time back](late-hello-sets-time-back.md)
- [Requests and nodes that were lost only late in a hold were missed](late-losses-in-a-hold.md)
- [Late rows ignored their experiment's `keep_raw`](late-rows-ignore-keep-raw.md)
- [Under `counter = "added"`, a late series counts its past](late-series-counts-its-past.md)
- [The only server refused its latest data as an older copy](latest-data-refused.md)
- [A leap of a server's clock leaves nodes with no stamp for a minute](leap-leaves-nodes-unstamped.md)
- [An agent that left cleared the debt of the one that stayed](leaving-agent-cleared-the-debt.md)
- [A leftover note opened an install that lacked its disks](leftover-note-opens-an-empty-install.md)
- [Spells without treatment keep real harm from its final halt](lesser-spells-keep-harm-from-its-halt.md)
- [A limit of 99.9% acted as 90%](limit-was-moved.md)
- [A server's live process was not found](live-process-is-not-found.md)
- [A cluster that was left alone seemed to have carry-over](lone-cluster-seemed-to-carry-over.md)
- [A verified backup of a long history could not be restored](long-history-cannot-be-restored.md)
- [A job that shut down after 58 s or more was a death](long-job-was-a-death.md)
- [A long request across an agent's flip was included under the other arm](long-request-across-a-flip.md)
- [Agents that each scraped their own 127.0.0.1 counted one machine](loopback-targets-count-one-machine.md)
- [After `rebuild --accept-loss`, a split cluster's seals skipped a shard](lossy-rebuild-skips-a-shard.md)
- [After a restore that lacked a pack, `wait` called the install whole](lossy-restore-called-whole.md)
- [A backup lacked the readable steps after a lost chapter](lost-chapter-cuts-off-later-steps.md)
- [An observed counter's past was included if its first export was lost](lost-first-export-counts-a-past.md)
- [One cluster's lost blocks hid the harm that another had sealed](lost-pairs-hid-sealed-harm.md)
- [One lost seal makes every later experiment of its cluster unreadable (open)](lost-seal-ends-its-cluster-s-results.md)
- [A lost segment stops its shard (open)](lost-segment-stops-its-shard.md)
- [Reads failed until a restore if every copy of a summary was lost](lost-summaries.md)
- [A lost cache excludes its cluster, though its forks sent tokens](lost-token-cache-excludes.md)
- [A mean that is nearly always 0 suspended sound runs](lumps-suspended-sound-runs.md)
- [A malformed transaction was answered with 500](malformed-transaction-is-a-server-error.md)
- [Many long cluster names crashed every server for good](many-clusters-crash-the-assigner.md)
- [Credentials within the limits crashed the workers for good](many-credentials-kill-the-workers.md)
- [`margin = 1`, typed for 1%, shipped six times the errors](margin-of-one-excused-any-harm.md)
- [`mark --gone` shut out a healthy node](mark-gone-shuts-out-a-healthy-node.md)
- [A mark had a healthy agent named missing](mark-names-a-healthy-agent.md)
- [The mean of an exporter's gauge was its sum](mean-of-a-gauge-was-a-sum.md)
- [A term of a sum that no process has read as 0](missing-term-of-a-sum-reads-zero.md)
- [Sources that did not say who they were hid crashes](nameless-sources-hide-crashes.md)
- [`total_errors` was counted as `errors`](namesake-counted-for-an-idle-metric.md)
- [A client's death was dropped, or moved to a later block](neighbour-drops-a-client-s-death.md)
- [Another experiment's effect gave verdicts](neighbour-made-verdicts.md)
- [A neighbour's exit undid a machine's setting under included requests](neighbour-s-exit-undoes-a-machine-s-setting.md)
- [Neighbours that fitted an incident convicted a harmless experiment](neighbours-fitted-an-incident.md)
- [A new lowest bucket edge was taken for a fall](new-bucket-edge-taken-for-a-fall.md)
- [`up --s3` stalled if the old keys were withdrawn seconds before](new-keys-just-after-withdrawal.md)
- [New S3 keys never reached servers whose old ones were withdrawn](new-keys-never-reach-servers.md)
- [One large response on a new route cost a healthy service a whole interval](new-route-loses-an-interval.md)
- [The watch's rules for missing values and new nodes misjudged four kinds of run](new-watch-rules-misjudged.md)
- [The Node.js example gave up its closing call](node-example-gave-up-its-closing-call.md)
- [The Node.js example served nothing while its agent hung](node-example-hangs-with-its-agent.md)
- [Running nodes ignored every grant after a restore was given up](nodes-ignore-grants-after-a-restore-is-given-up.md)
- [Harm in the first block was missed if nothing usual was known](nothing-usual-in-the-first-block.md)
- [A restart put an observed counter's whole past into one block](observed-counter-counts-its-past.md)
- [An ended experiment's control was applied over its successor's treatment](old-control-over-next-treatment.md)
- [An agent's old folder undid a value that had been shipped](old-folder-beat-the-ledger.md)
- [An old folder outranked a successor that followed within a second](old-folder-outranks-a-word-within-a-second.md)
- [An old `--read` value was taken for a finished change](old-reading-taken-for-a-finished-change.md)
- [A retry of a forgotten call counted twice](old-retry-is-excluded.md)
- [An old server's write drops a halt's verdict](old-server-drops-a-halt-s-verdict.md)
- [Three servers started from older copies of all their data folders](older-folders-of-every-server.md)
- [An older copy of the metadata was served as current](older-metadata-served.md)
- [Older seals drowned requests that hung until a flip](older-seals-drowned-hung-requests.md)
- [A callback that needed one of the loop's tasks left treatment on at exit](on-flip-needs-a-cancelled-task.md)
- [A driver's restart left apps' requests included as treatment](on-flip-restart-mislabels-apps.md)
- [One bad bit ended all backups, and `--verify` stopped at a bad sector](one-bad-bit-ends-backups.md)
- [One client's evaluation vouched for every client of its agent](one-client-asks-for-its-agent.md)
- [One clock moved fleet time wrongly](one-clock-moves-fleet-time.md)
- [One credential's clusters took every shard](one-credential-takes-every-shard.md)
- [The ask of a child that served one job was forgotten](one-job-child-s-ask-is-lost.md)
- [A server with one bad link took a healthy server's vote away](one-launcher-unseats-a-healthy-member.md)
- [One long pause hid eight others](one-long-pause-hides-the-others.md)
- [One vanished node stopped every acknowledgement in its cluster](one-lost-node-stops-its-cluster.md)
- [One odd `unit` froze the agent](one-odd-unit-freezes-the-agent.md)
- [One refused or long query stopped every experiment](one-query-stops-every-experiment.md)
- [One stray value, or many infinite ones, blinded the harm watch](one-value-blinded-the-watch.md)
- [One of three zones can get most of etcd's seats](one-zone-gets-most-seats.md)
- [Open faults of access, memory and sharing](open-faults-of-access-and-sharing.md)
- [A worker that crashed after its parent had ended was no death](orphan-s-death-is-unseen.md)
- [A corrected clock, or one point dated ahead, moved requests under the other arm](otlp-clock-moves-requests.md)
- [Deltas were lost, unnamed, while their agent restarted](otlp-port-away-unnamed.md)
- [An outage of etcd was taken for hung requests](outage-taken-for-a-hang.md)
- [Errors in an SDK's overflow series counted as successes](overflow-series-hides-errors.md)
- [Two agents of one name counted the same lookups twice](overlapping-agents-count-twice.md)
- [The page disagreed with the seals](page-disagreed-with-the-seals.md)
- [The page and `status` said things that were not so](page-false-statements.md)
- [The page and the first line said untrue things beside a verdict](page-misstated-a-verdict.md)
- [The page said that a cluster ran control while it was on treatment](page-says-control-over-treatment.md)
- [A partial halt was dated by one server's wall clock](partial-halt-dated-by-wall-clock.md)
- [A driver that stood alone for a moment used up another cache's place](passing-driver-takes-a-place.md)
- [Returning harm was waited out for longer than a block](patience-outlasted-short-blocks.md)
- [`pause --all` took 22 s to commit with 100 experiments](pause-all-commits-one-by-one.md)
- [`pause --all` overlooked a cache that an ended experiment had left on treatment](pause-all-overlooks-what-has-ended.md)
- [`pause --all` failed after an experiment's planned end](pause-fails-after-a-planned-end.md)
- [In an upgrade, `pause` said only "404: Not Found", and took effect later](pause-in-an-upgrade-says-404.md)
- [A server's pause was made up twice](pause-is-made-up-twice.md)
- [A pause on control put made-up values in every quantile](pause-on-control-made-up-quantiles.md)
- [Pausing a harmful experiment halts a harmless neighbour](paused-culprit-halts-its-neighbour.md)
- [A paused or starved door kept a halt from its nodes](paused-door-delays-a-halt.md)
- [A time keeper whose clock stood still set the whole fleet back](paused-keeper-sets-time-back.md)
- [A paused owner declares a rollback, and every experiment ends](paused-owner-declares-a-rollback.md)
- [A paused parent kept its idle children on treatment](paused-parent-keeps-its-children-on-treatment.md)
- [A paused worker held up its own replacement](paused-worker-holds-up-its-replacement.md)
- [An edit that was pending at a halt was applied after it](pending-edit-applied-after-halt.md)
- [Pins piled up until nothing could expire](pins-stop-expiry.md)
- [`plan --prometheus` said that a native histogram is no histogram](plan-denies-a-native-histogram.md)
- [`plan` took a length that its file's times rule out](plan-ignored-a-file-s-times.md)
- [plan misread its history](plan-misread-its-history.md)
- [plan overstated its power on short history, and beside empty blocks](plan-overstated-its-power.md)
- [plan promised 80% power for a quantile, or from hourly history, and gave far less](plan-promised-too-much.md)
- [plan ran for minutes on a pilot with blocks of a second](plan-ran-for-minutes.md)
- [A power cut in the S3 store took the objects of a finished restore](power-cut-takes-a-restore-s-objects.md)
- [Workers that became another user had no spool](preloaded-workers-have-no-spool.md)
- [`up` could take a port from another install's starting server](probe-takes-a-starting-servers-port.md)
- [A process at two ports counted twice if its page had no CPU time](process-at-two-ports-counted-twice.md)
- [The promise check blamed a row in a guard window](promise-check-blamed-the-guard-window.md)
- [The promise check saw values of another time in a scraped block](promise-check-read-a-torn-page.md)
- [The OpenFeature provider answered from another node's request](provider-uses-another-nodes-request.md)
- [Jobs that were queued in a thread pool at the main thread's end ran control](queued-jobs-lose-their-arm.md)
- [A rare error was included where the successes beside it were washout](rare-delta-starts-late.md)
- [A ratio's effect by cluster had the wrong sign](ratio-by-cluster-wrong-sign.md)
- [A ratio was centred on blocks that its estimate left out](ratio-centred-on-other-blocks.md)
- [A ratio of series ignored its `unit`](ratio-ignores-its-unit.md)
- [A server that rebooted beside a paused keeper set the whole fleet's time back](reboot-beside-a-paused-keeper.md)
- [A rebuild went back past published seals](rebuild-goes-back-past-seals.md)
- [`rebuild` did not say which server was missing](rebuild-hides-the-missing-server.md)
- [`rebuild` sealed the last published block again](rebuild-misses-a-last-seal.md)
- [`rebuild` did not miss the packs of a short last start](rebuild-misses-a-whole-start.md)
- [A rebuild took a history that had been given up](rebuild-takes-an-abandoned-history.md)
- [A rebuild passed over a damaged copy, and undid a revocation](rebuild-undoes-a-revocation.md)
- [After a storm of alerts, `pause` and `halt` blamed a healthy node](receipts-run-out.md)
- [The manual's recipe called LFU worse where it gains 5.7 points](recipe-calls-lfu-worse.md)
- [Rows that are evaluated at one agent and recorded at another count as lacking the arm](record-at-another-agent-is-unasked.md)
- [`recover` claimed a quorum that never came](recover-claims-a-quorum.md)
- [`recover` gives up the only fresh disk because it is full](recover-gives-up-a-full-disk.md)
- [`recover` gave up the only fresh log, if its server could not read it](recover-gives-up-an-unreadable-log.md)
- [A refused connection was taken for a cache that serves nothing](refusal-taken-for-a-stopped-cache.md)
- [A refused halt ended an experiment that was made later](refused-halt-ends-a-later-experiment.md)
- [Refused watches wedged the agent for good](refused-watches-wedge-the-agent.md)
- [A relay that had stopped in order never showed a rollback](relay-never-shows-a-rollback.md)
- [A release at the hour when holds flip gave verdicts on no effect](releases-at-the-hour-of-a-flip.md)
- [Daily releases moved the interval of a real gain](releases-moved-a-gain-s-interval.md)
- [`remove` forgot the servers that held the only copies](remove-forgets-only-copies.md)
- [`remove` hung when another server died, and blocked `up`](remove-hangs-and-blocks-up.md)
- [A removal left etcd two seats for good](remove-leaves-two-seats.md)
- [A removed server joined again](removed-server-joins-again.md)
- [A cache that was replaced at once under a new name excluded its cluster](renamed-cache-is-brought-back.md)
- [A ratio's numerator read as 0 after a deploy had renamed it](renamed-numerator-reads-zero.md)
- [Launchers kept an old certificate after a renewal changed the type of key](renewed-certificate-not-shown.md)
- [`halt` named a replaced agent long after its lease had ended](replaced-agent-outlasts-its-lease.md)
- [A cut-off agent that had been replaced set treatment after `halt` exited with 0](replaced-agent-sets-treatment-after-a-halt.md)
- [A new replica served before its Sentinel listed it](replica-served-before-it-was-listed.md)
- [analyze shipped harm from a German sheet that had been saved again](resaved-thousands-shipped-harm.md)
- [A restart after a crash voided the experiment](restart-after-a-crash-voids-the-experiment.md)
- [Crashes behind `/federate` were no deaths](restart-behind-federate.md)
- [A leak shipped if a restart cut it short](restart-hid-a-leak.md)
- [A cache's restart was taken for a move of its address](restart-taken-for-a-move.md)
- [A restarted agent forgot a write that had yet to land](restarted-agent-forgot-a-write.md)
- [An agent that was restarted with a new `--setting` never excluded anything again](restarted-agent-never-excludes.md)
- [A restarted relay forgot workers that were on treatment](restarted-relay-forgets-workers.md)
- [A cache that only restarted as its agent stopped was retired](restarting-cache-was-retired.md)
- [Harm ran on while servers restarted in turn](restarts-in-turn-hid-harm.md)
- [A restore of a backup from after a jump back by 0.4.0 stopped its shards](restore-after-an-old-jump-back.md)
- [A restore undid a shipped setting, or forgot that a cache could be on treatment](restore-and-agents-debts.md)
- [A restore copied its backup unchecked](restore-copies-unchecked.md)
- [A restore dropped rows that were acknowledged before its backup](restore-drops-open-blocks-rows.md)
- [After one bad bit in a checkpoint, a restore dropped all of a cluster's raw rows](restore-drops-rows-behind-a-bad-state.md)
- [A restore after a jump back by 0.4.0 ends a finished experiment](restore-ends-a-finished-experiment.md)
- [A restore forgot which servers were removed](restore-forgets-removals.md)
- [A restore forgave every `on_flip` node](restore-forgives-drivers.md)
- [After a restore, `wait` and `give-up` denied a loss that `audit` failed on](restore-hides-a-lost-end.md)
- [On S3, a restore's retention deleted the history before it](restore-in-a-bucket-deletes-the-history-before.md)
- [A restore's memory grew with every commit](restore-memory-grows-with-commits.md)
- [A restore promised control too soon, if the lease was lengthened after the backup](restore-misdates-a-lengthened-lease.md)
- [A restore onto servers of 0.4.0 succeeded, and no cluster could work](restore-onto-old-servers.md)
- [A restore left treatment on a cache whose agent the backup did not know](restore-overlooks-an-absent-agent-s-cache.md)
- [A restore overwrote sound objects with its backup's holes](restore-overwrites-sound-objects.md)
- [`restore` refused a backup that was made while fleet time was ahead](restore-refuses-a-backup-that-is-ahead.md)
- [An install that had waited an hour refused its restore](restore-refuses-install-that-waited.md)
- [A server that was made for a restore took no halt without a quorum](restore-server-waits-before-listening.md)
- [A `resume` lifted a pause that was made after it](resume-lifts-a-later-pause.md)
- [Raw rows were deleted long after retention was turned off](retention-off-still-deletes.md)
- [A retried edit undid one that was made in between](retried-edit-undoes-another.md)
- [A retry to another agent counts as a death](retry-elsewhere-is-a-death.md)
- [A callback that returned a coroutine counted as applied](returned-coroutine-counts-as-applied.md)
- [A server that returned backdated a pause](returning-server-backdates-a-pause.md)
- [A reused seed address made the agent drive another deployment](reused-seed-address.md)
- [A record call that was written anew counted again at another agent](rewritten-call-counts-twice.md)
- [A ring of blocked calls stops all acknowledgements](ring-of-blocked-calls.md)
- [After `give-up` and a rollback, nodes refused every grant](rollback-after-give-up-stops-grants.md)
- [A rollback undid revocations, and `init` revived the first node token](rollback-undoes-a-revocation.md)
- [In a rolling upgrade, some clusters stopped sealing](rolling-upgrade-stops-clusters.md)
- [After a credential's rotation, mixed requests were included](rotation-breaks-baggage.md)
- [After a token was rotated, agents refused each other's stamps](rotation-splits-agents-stamps.md)
- [Rotating the certificates stranded every spool](rotation-strands-spools.md)
- [analyze read a resaved 12,500 as 12.5](round-burst-read-as-a-decimal.md)
- [A change that saves queries is said to lose requests](saved-queries-look-like-lost-requests.md)
- [A test of scaling replayed three blocks' steps in one](scaling-test-caught-up-in-one-block.md)
- [A scenario blamed its nodes for a jump of the wall clock](scenarios-judged-by-the-wall-clock.md)
- [A scrape stayed at a name's old address](scrape-stays-at-an-old-address.md)
- [A screen's estimate was not the fleet's](screens-were-not-the-fleets.md)
- [The SDK made an app lose what it had written to its own files](sdk-loses-the-apps-files.md)
- [Seals lack a node that was born in a cut, or a cut-off clone, and name nobody](seals-lack-unknown-nodes.md)
- [Harm that only seals show needs 16 blocks for a halt](seals-need-sixteen-blocks.md)
- [After fleet time went back a second time, sealed blocks could not be audited or exported](second-jump-back-hides-blocks.md)
- [A second rebuild dropped everything since the first](second-rebuild-drops-the-first.md)
- [A second restore forgot that nodes may run treatment](second-restore-forgets-treatment.md)
- [A series named in seconds was read as milliseconds](seconds-in-a-name-read-as-ms.md)
- [An agent's token crossed networks in clear, a shared authority opened etcd, and backups held webhooks](secrets-were-exposed.md)
- [A server with no seat stayed on a lost history](server-outlives-a-rollback.md)
- [Under Hypercorn, a stream that raised was recorded as a success](server-s-close-hid-an-error.md)
- [A server that could not reach S3 was given shards, and kept them](server-without-s3-keeps-shards.md)
- [After a clock was set back, caches and sources stayed in the future](set-back-clock-leaves-future-times.md)
- [A driver that exited while cut off undid the others' treatment](shared-driver-exits-in-a-cut.md)
- [Short, healthy jobs passed for a hang](short-jobs-pass-for-a-hang.md)
- [After a short pause of a server's machine, rows were included in the wrong block](short-pause-misdates-rows.md)
- [A short `settles_within` crashed the analysis, and a clear loss kept running](short-settling-time-crashed-the-analysis.md)
- [The shortest lease expires on a healthy install](shortest-lease-expires.md)
- [A verdict rested on a hundredth of the fleet](silent-cluster-shipped.md)
- [A treatment that silenced its clusters late in a hold shipped](silent-holds-shipped.md)
- [The simulator's operator marks live nodes, and seed 5250 misses its limit](simulated-operator-marks-live-nodes.md)
- [Harm that outlasted six suspended hours got its treatment back](six-hours-gave-harm-its-treatment-back.md)
- [A slow door sent all its nodes away](slow-door-drops-its-nodes.md)
- [Correcting one server's clock excluded healthy nodes' rows](slewed-server-excludes-the-fleet.md)
- [Harm that creeps or heals slowly runs for hours](slow-harm.md)
- [Harm that heals slowly was never halted among ordinary incidents](slow-harm-among-incidents.md)
- [Over a slow link, rows from the washout were included](slow-link-misdates-rows.md)
- [A cache's child that runs a slow `preexec_fn` counts as a death](slow-preexec-is-a-death.md)
- [Requests that outlasted their block took their harm to the other arm](slow-requests-charged-to-control.md)
- [Slow disks or a slow store stopped writes and seals altogether](slow-stores-stop-everything.md)
- [A node on a slow uplink never delivered its backlog, and held every seal](slow-uplink-holds-every-seal.md)
- [A slow Valkey had its healthy agent killed](slow-valkey-gets-its-agent-killed.md)
- [In a washout, any slowdown excused a hang](slowdown-excused-a-hang.md)
- [A slightly slower mean turned off the checks for deaths and hangs](slower-mean-excused-deaths.md)
- [Many quiet nodes on one crowded uplink never delivered their backlog](small-batches-never-drain.md)
- [The SDK missed broken responses, and dropped some numbers and labels](small-losses-in-the-sdk.md)
- [A smaller cache evicted 73% of its keys without `may_evict`](smaller-cache-evicts-most-keys.md)
- [Four ways in which a sound run was halted for good](sound-runs-halted-for-good.md)
- [Some sound runs could never ship](sound-runs-never-shipped.md)
- [The stricter harm watch suspends two kinds of sound run](sound-runs-suspended-by-the-stricter-watch.md)
- [Samples after a hole, deploys and Ruby passed for faults](sound-sources-pass-for-faults.md)
- [Deltas in a split export were answered with 200 and dropped](split-deltas-dropped.md)
- [A healthy process with a split export was named dead at every export](split-export-taken-for-deaths.md)
- [A census spoke for a reading that was newer than it](stale-census-set-a-reading-aside.md)
- [A node that stalled as it connected gave up on a server that had answered](stall-before-a-wait-times-out.md)
- [A stalled client's backlog was late, and nobody was named](stalled-client-s-backlog.md)
- [A server that had only stalled took a paused one's time](stalled-server-takes-a-paused-time.md)
- [A p99 that rose by 37% shipped as a gain](stalls-shipped-a-worse-p99.md)
- [A standby cluster with no targets was suspended](standby-cluster-is-suspended.md)
- [A standby exporter never took over from a dead one](standby-exporter-never-takes-over.md)
- [A start deleted an operator's `etcd-backup` folder](start-deletes-etcd-folders.md)
- [`status` hung the owners while 100 experiments were paused](status-hangs-owners-after-a-pause-of-all.md)
- [Fleet time was steered while blocks waited, and part of a late backlog was excluded](steering-excludes-a-backlog.md)
- [A cluster that had stopped could go unnamed](stopped-cluster-went-unnamed.md)
- [A stopped target vouched for a renamed counter](stopped-target-vouched-for-a-name.md)
- [SeaweedFS acknowledged objects that it had not synced](store-acknowledges-without-a-sync.md)
- [A store that was down at the start left harm running](store-down-at-the-start.md)
- [A stray value in a watch's first look delayed a suspension](stray-and-early-restart.md)
- [One stray value before the start hid harm in the first block](stray-before-the-start.md)
- [Thirteen times the failures shipped as a success rate](success-rate-hid-failures.md)
- [With a Prometheus summary, hanging the slowest requests shipped as a gain](summary-excused-lost-slow-requests.md)
- [A summed gauge skipped the time in which it had no series](summed-gauge-skips-its-time-at-zero.md)
- [A suspended node's requests lost their stamps](suspended-grant-ran-out-of-blocks.md)
- [Suspended time counted as treatment, so harm shipped after an outage](suspended-time-diluted-harm.md)
- [Harmful experiments that were suspended together kept excusing each other](suspended-together.md)
- [A run that was suspended throughout was told to fix its recording](suspension-blamed-the-recording.md)
- [A suspension did not reach a cluster whose home was down](suspension-misses-a-home-that-is-down.md)
- [Harm ran on when the watch changed servers](takeover-lost-harm.md)
- [A team's halt exited with 0 over another team's treatment](teams-halt-vouches-for-others.md)
- [Teams saw other teams' words, and not their own cluster's treatment](teams-see-too-much-and-too-little.md)
- [Tests were eased, and the manual dropped promises, without a word](tests-and-manual-were-eased.md)
- [The time on treatment is assumed (open)](time-on-treatment-is-assumed.md)
- [analyze counted a spreadsheet's total as a cluster](total-counted-as-a-cluster.md)
- [A run that ended with a node frozen on treatment gave no warning](treatment-after-a-planned-end.md)
- [A treatment deleted keys for good](treatment-deletes-keys.md)
- [An edit that turns the harm watch on takes treatment from a healthy fleet](turning-the-watch-on-stops-treatment.md)
- [Two deployments under one name retired each other's servers](two-deployments-one-name.md)
- [Two instruments with one name were counted as one](two-instruments-with-one-name.md)
- [Open: some crashes do not show in existing metrics](uncaught-exception-is-a-goodbye.md)
- [A node that had stopped counting its requests sealed zeros](uncounted-requests-sealed-as-zero.md)
- [An edit that was undone before it took effect broke results for good](undone-edit-broke-results.md)
- [An edit of a guardrail's unit turned `harmful` into "Ship it"](unit-edit-cleared-harm.md)
- [A treatment that failed 30% of requests shipped](unlisted-errors-ship.md)
- [One named client makes all unnamed ones pass for watched](unnamed-clients-pass-for-watched.md)
- [Two caches' drivers with no names counted as one](unnamed-drivers-count-as-one.md)
- [An unreadable experiment's rows were acknowledged and discarded](unreadable-experiment-drops-rows.md)
- [An upgrade changed the plans of stored experiments](upgrade-changes-plans.md)
- [An upgrade from 0.5.0 gives OTLP sources other names](upgrade-from-0-5-renames-sources.md)
- [A rolling upgrade from 0.8.0 broke `audit` and `status`, and left a home with no owner](upgrade-from-0-8.md)
- [The upgrade from 0.3.0 locked stored experiments for good](upgrade-locks-stored-experiments.md)
- [An upgraded agent counted a local target twice, and named it missing](upgraded-agent-counts-twice.md)
- [An upgraded member shut out an old leader that had been out of reach](upgraded-member-shuts-out-the-old-leader.md)
- [Infinite values that both arms had suspended a run](usual-infinities-suspended.md)
- [A metric whose values all turned to `None` suspended nothing](values-of-none-blinded-the-watch.md)
- [An agent vouched while a dropped setting was still on treatment](vouched-over-a-dropped-setting.md)
- [For a second after an address moved, the server before was vouched for](vouched-over-an-old-connection.md)
- [An agent vouched for treatment while its own control was spreading](vouched-while-control-spread.md)
- [`wait` and the chart's hook called it safe to lose a server when it was not](wait-calls-a-frail-install-whole.md)
- [`wait` calls an emptied install whole once the first admin token is rotated](wait-calls-an-emptied-install-whole.md)
- [`wait` ends the replacement of a zone too soon](wait-ends-a-zone-s-replacement-too-soon.md)
- [`wait` and `remove` hung when a pack expired before its repair](wait-hangs-when-packs-expire.md)
- [`wait` called an install whole beside a damaged etcd member](wait-overlooks-a-damaged-etcd-member.md)
- [On S3, `wait` called an install whole whose disks were full](wait-overlooks-full-disks-beside-a-bucket.md)
- [`wait` overlooked packs that had been put back](wait-overlooks-packs-put-back.md)
- [`wait` passed while the last copies were on servers that were meant to go](wait-passes-after-a-refused-removal.md)
- [`wait` timed out on servers that were starved of CPU](wait-starves-on-busy-servers.md)
- [Three warnings stood in for fixes](warnings-stood-in-for-fixes.md)
- [What a ratio's upper series counted in the washout was included in the kept window](washout-leaks-into-ratio.md)
- [A takeover, a drained region and a negative level in the harm watch](watch-and-moved-traffic.md)
- [A watch that keeps restarting lifted no suspension, and found no harm](watch-keeps-restarting.md)
- [The harm watch's own calls swamped etcd, and sound runs were withheld](watch-swamps-etcd.md)
- [A killed agent's watchdog fought the agent that stayed](watchdog-fights-the-next-agent.md)
- [A watchdog's restore is taken for a rollback by hand, and the reverse](watchdog-restore-taken-for-a-rollback.md)
- [A webhook that was down could miss the latest verdict](webhook-drops-the-latest-verdict.md)
- [The weights were not the fleet's](weights-were-not-the-fleets.md)
- [A withdrawal over 64 MiB stopped its shard for good](withdrawal-too-large.md)
- [A loss of 70% ran on while its verdict was withheld](withheld-loss-ran-on.md)
- [A death counts twice after a close on an exception](witness-doubles-a-death.md)
- [Restarted servers took the time of one that had been paused, and sealed blocks ran again](woken-server-runs-sealed-blocks-again.md)
- [A server with `--work-dir` forgot that it had had data](work-dir-forgets-data.md)
- [The check of doors and owners lost 3,147 connections to a paused owner](workers-check-lost-connections.md)
- [Workers never flipped again once their parent had run another program](workers-outlive-their-parent-s-exec.md)
- [Two workers that started in one microsecond passed for one](workers-start-in-one-microsecond.md)
- [Nodes that were a minute old hid the loss of half of traffic](young-nodes-hid-a-hang.md)
