# The merge: storage and backups

The parked work (bd0dd2e5) is the base of `backup` and `segments/replicated`, and 0.7.0 that of the bucket and the scans.
[Nodes witness a rollback](bugs/all-servers-rolled-back.md) came with the merge.

## What git did not show

| Collision | Outcome |
|---|---|
| The parked work split `restore.py`, so git dropped 0.7.0's edits to it. | Ported by hand: a backup that is ahead of the clocks, removed servers, a bucket folder for each restore, and the wait for a bucket to write its objects out. |
| Both sides bounded a restore's memory. | `by_pack` stays. It also ends 0.7.0's known issue of memory for each pack of a bucket. |
| 0.7.0's note `mending` and the parked `compare` both judged whether a folder is whole. | The note stays, since it outlasts a mending run that is interrupted. |
| `wait` has servers read their packs, and the parked `Survey` had neither `unscrubbed` nor `all_answer`. | Both are in `views.py`. A server tracks only its own packs, and a command all. |
| `export` of a restored run called a method that the parked work had renamed, and failed. | Fixed. `test_nodes_outlive_the_loss_of_every_disk` showed it. |
| The parked `halt` noted a halt of a restored run, so that it could not be resumed. 0.7.0 takes that note to mean that no lost edit matters. | So `halt`, which `status` advises, would have silenced the warning of lost edits. It changes nothing now, as in 0.7.0. |
| `deploy/etcd/epoch_markers.py` finds the key `restore` on a disk only if its value is under 128 bytes. Each side had added a field. | It fits, and a test now says so. The rollback has a key of its own. |

Only the last release had a stored backup, so `tests/backup/old-backups.tar.gz` now has one of each of formats 1 to 5. Each release's own `backup` made it, from its data folder in `tests/upgrade`.
All restore with the same seals, pass `audit`, and export every row of the open block.

## The closed commands

They have [since been opened](copies-of-the-metadata.md). This was the plan.

`rebuild`, `give-up`, `resume` and `homes` have their library code, and the tests that call it in the simulation. No command, route or message leads to them.

**No server copies the metadata into packs.** We weighed leaving the `Copier` on, so that a later `rebuild` could use today's packs. But the copies hold webhooks, which 0.7.0 keeps out of
every backup, and lack keys that a rebuild needs. They would also refuse changes while the disks are full, for the sake of a command that does not exist. A server makes a whole copy as it starts, so nothing is lost by waiting.

To open any of them, take its command from `cli/backup.py` or `cli/homes.py` of bd0dd2e5, its line in `cli/main.py`, and its part of that commit's runbook. Then:

### `rebuild`

1. Run the `Copier` and wrap the changing routes in `once_copied`, in `server/app.py`. Have `opening.finish` store its copy after a restore too.
2. Call `set_metadata_aside` and `kept_packs` as the launcher starts. The first now moves the `history-*` file as well, but no real servers have tried that. Check the notes `had-data` and `had-revision` too.
3. **Inherit the bucket's folder.** `Restoration.bucket_folder` is made from `at_us`, and a rebuild has `apart` false, so after a restore it would read the history from before that. The metadata is gone by then,
   so find the folder by listing the install's `restored-*`, and store its name. Mind the 128 bytes. A rebuild does not call `await_written_out` either.
4. **Copy `removed/`, `time-set-back-by` and `rollback`, and leave webhooks out.** Call `keep_removed`, and `await_time` if the packs are ahead of the clocks.
5. **Keep the opening,** unless the loss is accepted. Nodes forget their halts at a new one, and a halt can be confirmed before it reaches a pack. Then drop the case for `REBUILD` in `ingest/rollback.py`, which takes a node
   of any opening for a witness, even one from before an earlier restore.
6. Name it again in `UNFINISHED`, the launcher's errors and `segments/README.md`, whose section on the copies is in bd0dd2e5.

Bring back `tests/backup/test_rebuild.py`, and `test_an_install_is_rebuilt_from_its_bucket_alone` of `tests/backup/test_s3.py`. Add a rebuild after a restore in a bucket, and one after a removal.

### `give-up`

1. It already writes the key `rollback`, so that nodes which are ahead of a mended log are no witnesses. It also stores a copy of the metadata, so settle step 4 above first.
2. Have `export` give the rows of its gaps: `_losses_of` takes only those of a rollback.
3. Advise it again in `wording/concerns.py` and `results/survey.py`. `test_in_a_bucket_steps_from_before_a_rebuild_are_followed_across_a_change_of_owner` is an expected failure that then needs a line in the known issues.

Bring back `tests/backup/test_give_up.py`. It should end the known issue of a log whose last step has lost every copy.

### `resume`

1. Add the route `POST /v1/experiments/{name}/resume`. `Catalog.resume` is there.
2. Nodes remember a halt for good, and a restored run's grants now say halted. They must say suspended, but then nodes send no receipts, which `halt` and `status` need. Solve that first.
3. Let `changes.halt` make such a run final again, in a field that `results/exposure.py` does not take for a halt which the backup had.
4. A backup has no webhook, so have `resume` ask for one, or say that there is none.

Bring back `test_an_experiment_is_resumed_with_the_nodes_that_lived_through_the_restore` (`test_restore.py`), `test_status_advises_no_halt_of_a_run_that_could_be_resumed` and
`test_a_halt_is_final_whether_it_came_before_the_restore_or_after` (`test_gaps.py`), the suspended grant in `test_epoch.py`, and `test_a_screen_that_a_restore_stopped_is_not_given_up` (`tests/analysis/candidates/test_screens.py`).

### `homes`

Open it last, since a destroyed home needs `give-up`. Take back `server/http/homes.py`, `HomesView` in `api/status.py`, the choice of server in `cli/scanner.py`, and the rows on homes in `segments/README.md`.
Repeat the region scenarios, since etcd's guard waits for `recover` when a lost region empties most of its disks.

Bring back `test_bad_homes_are_refused` (`tests/server/test_homes.py`), `test_a_scan_goes_to_the_home_of_its_cluster_first` (`tests/deploy/test_regions.py`) and
`test_five_servers_keep_their_promises_while_a_home_is_destroyed` (`tests/scenarios/test_promise_check.py`).

## Tests that were removed or changed

Those of the closed commands are listed above. They need the commands, so nothing replaces them.

| Test | Change |
|---|---|
| `test_memory.py`, both tests (0.7.0) | They make the same demands of the parked check. The expected failure is now a plain test. |
| `test_the_notes_of_three_servers_outlast_their_pods` (0.7.0, expected to fail) | `test_older_folders.py` starts three real servers on older folders with no notes. |
| `test_a_commit_that_stalls_past_its_period_is_stored_again` (both) | It needed an idle node to report between 5 and 8 s. Such a node reports every 10 s, at a random phase: 5.1 s in 0.7.0, 7.1 s in the parked work and 4.1 s in the merge. The test now waits for that report, and then as long as before. |
| `test_rollback.py` (parked) | Its cases run after a restart as well as a rebuild. A witness now ends the run, so "the last block seals" became "the run is halted, and every block is sealed or named as lost". Both expected failures pass. An old node is one whose Hello lacks the new field. |
| `test_an_install_that_is_whole_is_not_waited_for` (parked) | Removed. It demanded that `wait` take under 0.5 s, but 0.7.0's `wait` first has every pack read, which `test_it_ends_only_once_damage_that_no_server_knew_of_is_mended` demands. |
| `test_wait_does_not_count_on_a_full_disk` | 0.7.0 had replaced it. |
| `test_a_command_takes_under_a_hundred_bytes_for_each_pack` (parked, expected to fail) | It asks for no scrub, since its servers are stand-ins. |
| `tests/storage/patience.py` (parked) | Removed. It gave the stores 60 s in tests of 0.7.0, which keep their own limits. |
