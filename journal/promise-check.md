# The outside check of release 0.6.0

The check had not run whole since relays, regions, readers and the new watch came. It knew two arms and one release. We listed
[what the manual promises](../verification/promise_check/promises.md), added three parts, and ran it on a machine that other work kept at a load of 150 to 460.

## What to add

A wrong label or a lost row matters most, so the new parts are where those could newly arise: candidates with targets and a launch, a rebuild, and upgrades.

For candidates, a part with a small judge of its own, like `cache`, would have compared only sums. Instead the workers in all three languages write down
the arm's name, and every check of rows now goes by that. So the same checks hold for Go and Java, row by row. The target is a shell script
whose state is its own history, so no app has to ask it, and no reading can be stale.

The tests open archives that one server of each release stored. The part `upgrade` runs the old code itself, so it also has etcd, live spools and load.

## One fault in the system

Twice, a Java client's rows were in no seal and in no missing span: 75 and 120 of them. Its file had been damaged. The relay named it as lost up to the
refusal, and forgot it. But a client writes to its old file until it is welcomed again, 100 ms or more later. It then declared those rows, with the right
count, but the relay dated them from its present watermark, which had moved on. Go and Python had returned before it did.

| Option | Outcome |
|---|---|
| Name it for a second longer, like a client that was turned away | A guess, which a stalled client outlasts |
| Hold the watermark until it returns | Nothing names its rows if it ends first. |
| Name it in each cut until its lock on the old file is free | Chosen. The lock is already its sign of life. |

## Faults in the check

| Seen | Cause | Now |
|---|---|---|
| One row had a wrong version, arm and setting. | SIGKILL came in the middle of the worker's own note of it. Half of its fields were still zero. | The id is written last, as in Go and Java. |
| 284 rows were "closed, but not counted". | Starved jobs recorded them after one experiment had ended, and before another had. | Each experiment is judged by its own end. |
| An experiment did not exist. | `create` had 5 to 8 s. | It has 14 or more. Nodes and faults keep their times. |
| 65 stamps were accepted, and an event had `may_ship`. | Both are documented now. | 128 must pass, and 129 be refused. |
| A cluster's export was empty. | It began before the seals that a mark had allowed. All 231 rows were in them. | It waits for those seals. |
| Two readers were found, of three. | Another server's reader had given the results, so the next blow came before a killed one was replaced. | Each must also be replaced within the 20 s. |
| In a toy run, no experiment could be collected just after a restart. | Unknown. The load was over 400, and we deleted that record by mistake. | A failed first try is still a finding, and is tried again so that the rest is judged. |

Our own wrong guesses were that a killed agent would not be named as lost, and that readers would get no 404 from an install that awaits its rebuild.

Our first ten runs of `upgrade` showed nothing about old data: a `PYTHONPATH` made the old Pythons import today's code. The part now refuses that.

## What starving did

The other failures were limits on time, faults that no longer fitted into the run, and rows excluded as `clock`. No row was lost, doubled or
relabelled in them. Two are worth knowing. With three nine-server runs and two of `relays` on 14 cores, etcd had no quorum between
regions, and batches waited up to 84 s. And three servers that restarted at a load of 400 then excluded about a quarter of the rows of 2 s blocks, for the minute
that was left. Those lay within about 0.4 s of an edge, which is the rule for a wide interval of fleet time. That record does not have the intervals.

## Not explained

At a load of 60 to 130, both runs of `workers` had slow answers from second 218 to the end at 240, with no fault near. The worst took 21.8 s.
They ran side by side, so either the machine or that phase of the run may be the cause. In a third run, the owner's CPU did not rise in that phase.
That run was starved at its start instead, and showed [two known effects](starved-checks.md): a newborn's first 678 rows were late and in no missing span, and 385 were dated over 0.5 s off.

In one run of `relays`, the successor of a killed relay found a file with no header, and named it as lost under the file's name. No row was lacking.
The relay was probably killed while it made that file. This overstates a loss, and is not mended.

## A test that changed

`test_a_bad_file_is_refused_by_name_and_harms_no_other_client` wanted exactly one span for each refusal, which was the fault. Each kind of damage now has
a name of its own, and just those must be named. `test_a_client_is_missing_for_just_as_long_as_it_holds_its_refused_file` pins where the spans end.

## All runs

| Runs | Load | Passed | What failed |
|---|---|---|---|
| All 45, at 0bcaac2b | 100 to 460 | **28** | A seal lacked 120 rows of a damaged Java client, and did not name them. That is mended. The rest were faults of the check, limits on time, faults that came too late, and rows excluded as `clock`. |
| 14 of those that failed, and 3 of the new parts `candidates` and `rebuild`: the latest run of each | 55 to 330 | **12** | `workers`, twice: waits and halts were slow, and a starved newborn's first rows were late. `split` and `regions`: up to 151 more rows were `clock` than the check allows. `relays`: a loss was named that had not happened. |
| All 57, after the last change to the product | | **53** | [Four runs](../docs/benchmarks.md#the-promises-under-faults), whose causes are not established. |

## Release 0.8.0, on an overloaded machine

We added the parts `pauses`, `quiet` and `launch`, and ran the check on four seeds beside other work. A sleeper logged the load, its own stalls and the time of an `fsync`.
The load was seldom under 45. At about 150, even an install of 0.7.0 missed etcd's deadlines and let leases end.

| Seed | Commit | Load | Runs that ended | Passed |
|---|---|---|---|---|
| 7301 | ee692191 | 145 to 170 | 2, before we stopped it | 0 |
| 7302 | 08b94154 | 45 to 150 | 21 | 16 |
| 7303 | 0cc68b76 | 65 to 210 | 14, of which we deleted one's folder by mistake while it ran | 8 |
| 7304 | ef54a0cd | 70 to 420 | 32 | 23 |
| 7304, six that had failed and seven on a lone server | ef54a0cd | 70 to 460 | 13 | The seven |

The last row was meant for a quiet machine. Our wrong guess was that a dip in runnable processes would last, and our own 13 runs then made the load.
Both peaks came while `relays` ran, which starts 1,000 processes a second. Run that part by itself.

| What failed | What the record shows |
|---|---|
| `full-disk`, four times: the disks did not fill. | A loop like its generator got 0.12 s of CPU in 1.86 s. We did not see them fill on three servers, so a second cause is not ruled out. |
| `outages`: a halt was not committed. | It was sent after the experiment's end, at 120 to 151 s of 120. |
| `outages`, once: a death was dated 57 ms late, of 50 allowed. | The load was 257. |
| `zones`, `regions`, `homes`, `upgrade`: the faults outlasted the load. | An evacuation of 25 s took a minute with its restarts. One batch waited 16.1 s at a load of 200. In `homes`, `mark` found no node, so `give-up` never ran, and the lost home could not be exported. |
| `candidates`: the verdict was withheld. | The agent's log has flips up to 2 s late. Those rows were excluded, and none counted under a wrong value. |
| `cache`: no control came after SIGTERM. | The signal met an agent that had not yet logged its first line after 8 s. The one before had been killed with its watchdog. |
| `relays`, `split`: up to 55 rows were `clock`. | They were dated 120 to 218 ms early, at a kept window's end. In `relays` they truly finished in the next block, so excluding them was right. |
| `relays`: a Java client that had closed was a death. | The relay waited its whole 3 s for an exit status, and the rig reaps late. The worker's own hook calls `Runtime.halt`, which can cut the SDK's hook short. That is inferred, and not reproduced. |
| `relays`, once: a death was dated 1.8 s early. `split`, once: a halt took over a second. | The load was over 250. Neither was traced further. |
| `workers`, three times: slow halts, and twice lost connections. | The check's own loop of 5 ms ran every 200 ms or so. The lost connections, 9 and 1, are **not explained** beyond the load, which was over 150. |
| `pauses`, once: it named two clusters too many. | Their shards moved 0.2 s before the command's last look, so no owner answered for them. |
| Two halts never confirmed. | An address left a server 0.5 s before its agent was killed, or just after the agent had set control there and before it read it back. The agent cannot reach that server again, and says so. |
| `launch`: one row was absent. | It finished 0.4 ms before the launch's end, and was dated at the end. The other experiment's export has it. The check now goes by that time. |

Two things were the product's or the manual's.

- The changelog said to `edit` in `may_evict` before upgrading agents. An edit takes a lease, so the new agents refused treatment meanwhile, and the verdict was withheld. With a wait for the time that `edit` prints, it was `better`.
- If an experiment is created before its shared target's agent is known, it gets the staged coin. It can still win, and `launch` accepts it. The first stage is then one cluster, which the agent never allows, so the launch stays on control and earns nothing.
