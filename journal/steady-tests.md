# Making the suite steady

CI often failed on one test of some 7,000, and on a different one each time. Such a test fails once in 10 to 100 runs, so repeats alone cannot find them.
Most causes were found by reading: what if the victim leads etcd, the phase in the block is the worst, or a process stalls here? A few were then forced.
The others are reasoned, not shown. [An earlier search](flaky-tests.md) has the first kinds. Nine causes were bugs in the product, and have pages in [bugs](bugs/README.md).
[The two phases of the suite](test-phases.md) have a page of their own.

## The four that failed CI

| Test | Cause | Now |
|---|---|---|
| `test_a_data_folder_opens_whole` | It depended on its fixture's age, which hid [a bug](bugs/dead-node-is-said-to-be-on-control.md). | The server's clock is set, to an age of a day, and also of ten minutes. |
| `test_a_server_is_swapped_for_a_new_one` | [A process was missed](bugs/live-process-is-not-found.md), and [a sound server blamed](bugs/election-blames-a-sound-server.md). | It also demands that no other server is named. |
| `test_a_full_quota_is_cleared` | etcd sees its size only when it writes its file, and 200 quick puts could all come first. | It writes just past the quota, waits until etcd shows that, and demands that the next put is refused. |
| `test_a_cluster_is_followed_through_a_failover_and_resharding` | A block sealed before the agent had begun. The watch could suspend the run for the test's own check, which is bad while a flip lags. | The experiment is created once all have joined, with `auto_halt = false`. |
| The same: "Target node is not a master" | It gave a slot to a new server without an import, which is what raises that server's epoch. The old owner's next message took the slot back, and the emptied server became its replica. | The slot moves by `IMPORTING`, `MIGRATING` and `NODE`. With pauses of 2 s between the calls, the old way failed 2 of 2 runs, and this one none of 3. |

Each of the four then passed 20 runs in a row, at a load of 30 to 80 on 32 cores. Most tests below ran only in whole runs of the suite.

## For every test

No gain here was measured by itself.

- Linux may share the CPU by process session. Each server has its own, and all pytest workers had one between them, so a busy machine starved the nodes in them. Each worker now has its own.
- Each full garbage collection in a worker walked all the collected tests, while its nodes stood still. Those objects are now frozen.
- A test keeps the ports that it has drawn until it ends.
- There are at most 18 workers, where there were 28. Each starts servers of its own.

## Other changed tests

Paths are under tests/. None was removed or skipped.

| Test | The race | Now |
|---|---|---|
| halting/test_reader_faults, test_no_quorum, test_harm_in_an_outage, test_live; analysis/test_served_halt; scenarios/test_outside; node/test_app_servers, test_real_faults; upgrade/test_old_nodes; ten toy benchmarks | `create` had 2 to 10 s before its own start. | If it is rightly refused as too late, that step of the set-up is done with a later start. |
| reports/test_expired, scenarios/test_large, agent/series/test_second_names, the promise check; toys backup and interfaces | The set-up had to fit before the start. | A later start, and the same times after it |
| halting/test_live, deploy/test_disasters, agent/test_owed_control | A node recorded before it had joined. | It is ready first. |
| deploy/test_install; observe/test_metrics; server/test_split_live | A listing, scrape or status can lack a reader that is starting, or an owner that is a second late. | The same asserts, on an answer that has it |
| agent/series/test_totals; deploy/test_s3; observe/test_openapi; node/test_app_servers | A verdict on noise could stop the run. | `auto_halt = false`. None asserts anything of such a halt. |
| web/test_attention | A `harmful` verdict can come before the watch's halt. | Only its limit can halt it. |
| agent/test_after_halt, test_halt_reach, test_valkey, test_true_settings, test_control_returns, test_owed_control; deploy/test_disasters | A process runs on just after SIGSTOP. | They wait until it has stopped, or rename its folder before deleting it. |
| agent/test_halt_reach, test_foreign_values and five reads of control.json; deploy/test_stuck; reports/test_audit; test_sdk_wheel; toys audit and quiet_reads | A process, thread or file went between two looks. | They allow for that. The audit toy now asserts its exit code too. |
| deploy/test_guard, test_vacancy; the disk scenarios; toys restart and etcd_soak | Copies wrote out etcd's zeros, which held up other tests' syncs. | Sparse copies |
| deploy/test_s3; node/test_app_servers | Another test could take a port. | It is kept. |
| deploy/test_stuck | A removal that timed out but worked was repeated for ever. | "member not found" ends that step. |
| deploy/test_guard, test_upkeep; storage/test_damaged_etcd | A member had yet to serve, apply or write its file. | They wait for that. |
| deploy/test_folders | It copied SQLite during a commit. | It copies a stopped server. |
| upgrade/test_old_nodes | s2 was killed while s1 might have no vote, which is two faults. | All vote first. |
| analysis/test_served, test_served_labels | A garbage collection could outlast a block, which then looked silenced. | The collector is off. |
| agent/test_example | Searches that had queued for over 3 s met a pod that the deploy had stopped. | The deploy first waits for that pod's answers. |
| node/test_native | Other threads' objects counted as a leak. | A process of its own |
| agent/test_app_servers | The client could leave before the app was called. | It waits for that call. |
| agent/test_deployments, test_cut_off_primary | Sentinel drops a late failover, and tried again after six minutes. | After 20 s |
| agent/test_cut_off_primary, test_overlapping_agents | Sleeps stood for the agent's readings. | They count readings. |
| agent/test_absent_caches | A flip could overwrite the foreign value. | It is set until it is reported. |
| agent/test_whose_debt, test_valkey, test_true_settings, test_python, test_blindness, series/test_totals; node/test_cache_children, test_copied_spools; reports/test_expired; server/test_workers; toys valkey_cluster and backup | A step or an assert came before the state that it needs. | They wait for that state. |
| agent/series/test_what_users_see | Scaling ended before a lost pair was made up. | It scales until there are numbers. |
| node/test_app_servers | A starting worker loses a signal, with or without the SDK. | The signal is blocked across the fork, or each worker has served first. |
| node/test_children, outliving | A child could end before it needed a stream. | Its last row waits for the parent's end. |
| node/test_real_faults, test_tls | A step had to fit in a sleep. | Events drive it. |
| node/test_labels, test_slow_links | A request could fall on a flip, or after the last block. | One arm; only rows that are in a block |
| The promise check | It read half a line or row, took a row past one experiment's end for lost, counted before seals, or found no reader to strike. | It reads whole ones, uses each experiment's own end, and waits. |

## The independent checks

A model that wrote none of the changes above read them, and ran nothing. It accepted all but these.

| Change | Finding | Outcome |
|---|---|---|
| test_changes waited out an election before `remove`; test_split_live's crowd called again; test_attention took either cause; test_install waited for old children to go | Weakened | Put back |
| test_whose_debt waits a second between agents, and repeated `mark`. | The wait hides a limit of the product. | That has [an expected failure](bugs/old-folder-outranks-a-word-within-a-second.md). It marks once. |
| The promise check excused rows of the last 0.5 s. | Weakened | Only a row whose `record` returned after the end is excused. Their number has no bound. |
| The promise check's expiry and the toy valkey_cluster wait longer for seals than they slept. | Weakened | Kept, within the 20 s that is promised for a seal |
| test_expired and test_blindness wait up to 90 s. | Justified, but the limit could be less. | Kept |

The model that steadied the suite read the other fixes' changes to existing tests. It repeated their new tests of endings, receipts, lost objects and moving addresses 20 times, and of removals 12 to 20 times, with no failure.

| Tests | Finding |
|---|---|
| Exit statuses, receipts, callbacks, reused ids, lax limits, fractions, a halt in mid-change, `wait` beside a full disk, the first opening | They asserted the bug. Each now demands the right answer as exactly. |
| test_repair, test_quiet_harm, test_sight, test_middleware, test_clients, test_bound, test_by_label | They follow a changed interface, with the same checks. |
| test_restore, test_split_live | The same exact count, without the rows of lost blocks |
| test_on_flip_endings, test_green | Stricter: a child need begin no request. |
| The promise check's losing arm | Its slow and mixed requests are back, but its last verdict may now be `withheld`. |

## The second round of fixes

These tests changed with the fixes from 94413162 to ad6faf03. Tests that only lost their mark as expected failures are left out.

| Tests | Change |
|---|---|
| simulation/test_seeds; a sound change of mix; two steps of a clock | Stricter: seed 339 has no exemption, the verdict must be `withheld` with no halt, and 15 minutes became 1 s. |
| deploy/test_missing_disk, test_changes | `wait` must not open an install, so they run `init`. The test of a read-only folder went with its code. |
| storage/test_meta_faults, test_damaged_sqlite; node/test_spool; web/test_other_clusters; analysis/worlds.py | Their fakes now do what the real thing does: answer a confirming read, write the `restore` key, leave a check word, list shards, report no deaths. The asserts are the same. |
| deploy/test_trust; test_open_faults | The tests of renewal, TLS and memory moved to agent/test_tls and backup/test_memory. |
| node/test_deaths; ledger/test_callbacks; the verdict with unwatched deaths; three tests of `analyze`; three of jumps of time | They asserted the bug. Each now demands the right answer. Those of time first check that nothing moves, give the operator's word, and then make the old check. |
| Expected failures for a cut-off primary, a stopped replica, a stalled server, a restarted agent, a watchdog's restore, a blamed halt, a paused server, a waiting experiment, a canary and unnamed rows | They were rewritten for their fixes, most with a real process or the real rules in place of a mock. |
| ledger/test_split; upgrade/test_migration, test_stored; reports/test_reader | Format 6, a folder of 0.6.0, and the pinned digest of summaries |
| The simulation's check of unconfirmed spans | It also demands doubt after a silence. |

A model that wrote none of them read the changes up to 61a0b785, and ran nothing. It found five weakened.

| Test | Finding | Outcome |
|---|---|---|
| `test_control_does_not_wait_for_a_reading_that_hangs` | 2 s had become 60 s, and the stop came before the reading. | Both are back. The stop comes after the 3 s of patience that the fix costs. |
| deploy/test_new_keys | The case of old keys that still work had gone. | It is back. |
| `test_a_sum_that_its_buckets_rule_out_is_invalid_and_named` | One value had become ten. | One value became an expected failure. |
| agent/series/test_first_values | Lone bursts had been given later traffic. | They became expected failures. |
| `test_a_death_at_every_flip_does_not_ship_amid_churn` | A longer run, with fewer other deaths | The old one became an expected failure under another name. |

## The third round of fixes

| Test | Cause | Now |
|---|---|---|
| `test_every_port_is_on_loopback_and_needs_credentials` failed once, at a load of over 100. | Its set-up gave a reader that was only starting 3 s to make a page. | It waits until the reader has started. No check changed. |
| The Valkey example's test had only five usable pairs, in 1 of 14 runs. | Its 12 caches, 6 pods, agent and client shared one session's CPU. At loads of over 100, searches took 120 ms for 20. | Each has its own session. Searches take 30 ms at a load of 115, and 20 runs in a row passed. |
| The promise check's `secrecy`, after a restore | It took a lost block's row in its own export for a leak. | It demands that row there, and still nowhere else. |

The example's test can still fail by chance, perhaps once in 50 runs on a busy machine. Its truth has an error of its own, and the worst of the 20 runs used 90% of the limit.
At a load of about 200 on 32 cores, the chart's test failed with servers that could not reach etcd in time, and its 20 runs were given up. It then passed three, at a load of about 110.

These tests changed with the fixes from ad6faf03 to e311ba08. A model that wrote none of them read the changes, and accepted all but the last two.

| Tests | Change |
|---|---|
| agent/test_late_writes; the rollback by hand | Tests of a deleted class became tests of the real driver. A newcomer must now leave treatment alone. |
| agent/test_whose_debt | Its sleep of a second is gone. |
| agent/series/test_names, test_matching | A deploy breaks the connection. A missing term is named through the real ledger. |
| A wrong sum; a job that shuts down early; a stray in the only minute; a death amid dozens at its time | What still fails stays an expected failure. |
| Former expected failures for a restarted owner, a restarting watch, a first block's harm, `preexec_fn`, the witness, baggage, a retry elsewhere, two histories and old seals | They were rewritten on the real parts, or on data that a release really wrote. |
| halting/test_proof, test_sight | They begin with nothing usual, so they expect exactly one suspension for that, or first run control. |
| A large loss under contamination | It must halt and be `withheld`, as the manual says, and not `worse`. |
| deploy/test_lost_objects; backup/test_s3; server/test_large_inputs | They allow for the copies of recent objects, and for spare shards. |
| node/test_unvouched_caches; the simulation's check of unconfirmed spans | Stricter |
| `test_no_block_runs_twice_though_the_servers_wall_clocks_stood_still_too` | **Weaker** than the expected failure that it replaces, since nodes' time is still set back. The expected failure has been put back beside it. |
| `test_a_hang_in_a_hold_does_not_ship_though_control_has_lulls_as_long` | **Weaker:** it has eight hung requests, or a death. A silence with neither still ships, as the manual says. Its seals are those of a test that must ship. |

A second model read 51 changed tests, up to ed0d584b. It accepted the one for lulls, whose old form was wrong, and found these weaker too. It did not read their repairs.

| Test | What was lost | Now |
|---|---|---|
| A first block's harm | Its block of two minutes became a day. | That case is an expected failure again. |
| Two in halting/test_proof | They allowed a suspension of any length. | It must last two minutes. |
| Namesakes | They covered only a direct connection. | The case behind a Collector is an expected failure. |
| A retry elsewhere | It covered only a client that names itself as it asks. | The other case is an expected failure. |

`test_each_mishap_gets_its_own_verdict` failed once, through [a bug](bugs/stopped-cluster-went-unnamed.md) that depended on when a silent node left the roster.

`test_an_adopter_says_so_if_damage_took_a_child_s_row` failed when a late cut had saved the row that it meant to wipe. The child now stops its parent first. No check changed, and it passed 90 runs of 90.

[The tests that had been eased](eased-tests.md) have their own page.

## The fourth round of fixes

The tests that were thought at risk ran 20 times each, at loads of about 15 to 105 on 32 cores. The chart's test, test_whose_debt, test_damaged_spools and test_ring never failed.
Nor did the limit of 2 s in test_silent_member, whose longest pause in 24 further runs was 0.11 s. Two tests were unsteady.

**`test_etcd_commits_while_an_etcd_member_is_vacated_in_a_container`** is expected to fail, and passed 2 runs of 20, which fails the suite. etcd pauses only for what is left of a blocked write
when the member is removed. We guessed that a write blocks for 10 s, and filled the socket later. That was worse: 4 of 24 runs had no pause of 2 s. Timings showed that it mostly blocks for 5 s,
and at times begins before the test's own write. So the timing is as it was, and the test demands a short pause in each of eight runs. It ends at the first long one. The two other expected failures
that rest on etcd's races do the same.

**The Valkey example** would have failed its test in 2 of 58 runs. In one, every copy slowed to a third of its traffic for 50 s, as did other tests just then, and five pairs were left.
In the other, it found +4.6 points, from +4.0 to +5.2, where the truth was +6.1. That run kept no blocks, and **its cause is not known**.

| Guess | What was measured |
|---|---|
| A server was not driven. | In 688 looks within the kept windows of 18 runs, every server had the block's arm. |
| The copies are not twins. | True: each limit rested on one reading of `used_memory`, and servers held 211 to 233 keys. They now share their limits, and 44 runs passed. The usual error hardly changed, at about 0.4 points. The flipped copy holds 3% fewer keys, probably for the agent's connection. |
| Each server's hash seed biases its evictions. | With one `hash-seed`, the error in 15 runs was about 0.35 points. Not kept, since Redis lacks that setting. |

The test's limit is unchanged, so it may still fail about once in 100 runs.

## Not taken

These would also lower the odds, but by a longer limit or a second try: 60 s for the stores in tests of their answers, a longer trust for forked children, a longer lease in
test_halt_reach, and repeated calls to etcd or `status` in tests of installs. A stall of some seconds can still fail those tests.

## The promise check's `id`

Its mean grows as later nodes join, and a limit of 1e18 kept the default rule off it. Once a lax limit no longer did that, the watch suspended much of the parts `endings` and `churn`.
It now has a margin of 1e18 instead. No check changed.

## The parked work's own search

The first sections above were ported from the parked work (bd0dd2e5). This is the rest of its account. Where it eased a test of 0.7.0 in a way that is under "Not taken",
the merge was to keep 0.7.0's form.

### How it found the causes

- **Reading** found most. Of each assert that rests on real processes, clocks or chance, we asked: what if the victim leads etcd, the phase in the block is the worst, or a process stalls here for three seconds?
- **Forcing the bad case** proved some: killing the leader, pausing a worker inside its turn at SQLite, or adding stalls of up to 2 s. The other races are reasoned, not shown.
- **One pass at about eight times overload** brought out rare races at once. Some of its failures came from stalls that CI would not see.
- **Repeated passes** then checked the fixes. They ran the folders that use real processes, on 32 cores that other work shared.

| Pass | Commit | Load average at its end | Passed | Failed | Time |
|---|---|---|---|---|---|
| 1, overloaded | 0bcaac2b | 171 | 5,723 | 31 | 27:28 |
| 2 | 758828a0 | 91 | 5,787 | 1, not by chance: this journal's index lacked a page | 14:29 |
| 3 | 10121e47 | 105 | 5,793 | The same one | 14:22 |
| 4 | 6f5b4c7d | 128 | 5,795 | None | 13:58 |
| 5 | 3d607af2 | 77 | 5,804 | 1, by chance: at a load of 145, the Kubernetes example found +6 for a truth of -84 | 13:15 |
| 6 | eb9f188f | 17 | 5,805 | 1, not by chance: the index again | 17:13 |

So few passes cannot show that the goal, under one run in twenty, is met.

### Faults in the product

| Fault | Its test now |
|---|---|
| During an election in etcd, `remove` and `rotate` blamed a sound server, and a pod could stop beside a dead leader. | deploy/test_elections |
| `up` bound, for an instant, a port of another install's starting server. | deploy/test_ports |
| The agent listed all the machine's sockets. That took up to 2.7 s for 11,900, and under load its watchdog killed it. | agent/test_owed_control |
| With one server, a reader or owner that was paused in its turn at SQLite held up the heartbeat that would replace it. | halting/test_paused_reader, server/test_paused_owner |
| With no GIL, a forked child could hang on the count of open requests. | node/test_free_threads |
| A harm watch that took over in the first suspension probed for minutes, where a halt is promised within one. | halting/test_proof |
| `demo` could skip a block's line of progress. | fleet/test_demo |

### Tests of its own features

| Test | The race | Now |
|---|---|---|
| backup/test_give_up | Six seals could all be one cluster's. | Three of each |
| backup/test_growth; node/test_native | Interned strings, or other threads' objects, counted as growth. | No interning; a process of its own |
| agent/series/test_central_agent | A scrape fell between two queries. | The target stops first. |
| agent/series/test_central_example | Random replacements and routing set off three checks, at their stated 0.5% each. | One pod is replaced in every block, and requests go round in turn. |
| agent/kubernetes/test_objects | An old pod passed for a new one. | It looks at their images. |
| agent/kubernetes/test_example | Its margin was one replica's cost at an earlier rate. | It follows the rate. |
| Tests on a control plane | Threads shared one HTTP client, the likely cause of a call that hung. | One each |
| node/test_labels; server/test_rounds_under_faults | One look could fall on a flip. | One arm; a wait of up to 1 s |
| relay/test_example | A relay that took over 1.6 s to start left a treatment block on control. | `withheld` passes only for that, and no request may be unstamped in blocks 13 to 18. |
| relay/test_relay, bad files | None. A refused client is now named until it lets go of its file. | Each damage has its own name, and a new test bounds the span. |
| Go's middleware test | Closing the body early abandoned the request: 16 of 268 runs. | It closes afterwards: 0 of 700. |
| Toys central, jetstream, stores and scale | A scrape had 1 s, or a window was empty. | Scrapes of 3 s, a longer run, or no figure. The checks are the same. |

A model that wrote none of these read them.

| Change | Finding |
|---|---|
| test_split_live gave the halt 240 s, and halted by hand if the watch had moved. | **Weakened, and restored.** That hid the watch's fault above. It waits 90 s again, with no halt by hand. |
| The relay example's verdict may be `withheld`. | The test was wrong. Its clients have callbacks, so they run control as soon as the relay ends, and no time is promised for the next to start. |
| The Kubernetes example's margin went from 10 to 33. | The same rule, one replica. That is a third of the truth at either rate, which full runs put at -29 and -99. An estimate of no effect still fails. |
| The Prometheus example replaces pods at fixed times. | More now fall in kept windows, but none in a washout or at a block's edge. |
| Tests of the verdict's rule turn off the wait for rare harm. | With it, they would pass whatever the rule said before day 11. New tests hold the wait itself. |
| The verdict lost three expected failures, and gained one. | No calibration target was eased. The new one records a miss that the old rule had too: a run of a week can ship before a rare stall. |

### Late changes

The outside check of an upgrade had come to demand an effect within 5% of the truth, in place of within the interval's width. An independent check found that looser, so it now demands both.
The short Kubernetes example [keeps more of each block](kubernetes.md), and an independent check found its limits unchanged.
`benchmarks.audit` printed the audit's exit code and did not assert it. So nobody saw that the log which it forges lacked its `Upgrade` record. It now writes that, and asserts.
