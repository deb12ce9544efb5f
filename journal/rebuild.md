# Rebuilding an install from its packs

## Problem

With etcd lost and every segment intact, nothing could be rebuilt. Only a head led to a log, and experiments and credentials were nowhere else. The
way out was a restore, which loses all since the backup. An install in two zones meets this whenever the zone with more seats is destroyed.

## Where the catalog goes

| Option | Outcome |
|---|---|
| A record in each cluster's log, kept in its state | The first plan, not built. A history has up to 1 MB and names every cluster, so each checkpoint would repeat it. It also leaves out credentials, so a rebuild would undo revocations. |
| Store a copy before the transaction | Not built. A halt would wait for the disks, and a rebuild could not tell a refused change from a made one. |
| **Every server copies each change from memory, and the answer waits briefly for that** | Chosen. It needs no agreement, since each entry has its revision. |

A halt's answer waits 0.25 s at most, so one can be confirmed and reach no pack. Each server already keeps a file of the halts that it has seen, and now
repeats those after a rebuild. Any other change that reaches no pack within 10 s is answered with an error, though it is in force. At first only a revocation was, so a confirmed
edit could be lost. If a log rests on a version that no pack has, the rebuild halts the run at the time of the last copy.

## Finding a log's end

The plan had each step name the head that it replaces, in three references, or about 260 bytes. The last step's own checkpoint and seals would then have to be made again, and a
split cluster's seal cannot be made from one log. So a step names the head that it makes, by ten bytes of each digest. That costs 47 bytes a commit
in `benchmarks/backup_growth.py` (430 MB became 506 MB, with empty steps).

Epochs cannot rank steps, since a bucket also keeps the history that a restore replaced, with higher epochs. The claim's revision, as grants count it, never starts again.

Why the last step of the latest claim is safe to take, though it may be uncommitted:

- Its owner claimed the committed head, so it follows every commit and every published seal.
- Nothing was answered in its place. A later owner would have stored a step first, which would rank higher.
- If its seals or its checkpoint were never stored, it cannot have been committed, and the step before it is taken.
- It may be on one disk only, so it gets its copies before the install opens.

This holds only if every acknowledged step has a copy left. Repair refills an empty disk within seconds, so each launcher notes at its start whether it had packs. If the empty
ones could have acknowledged a step alone, no rule can be safe: a published seal may be gone. The command then refuses, or with `--accept-loss` does what a restore does.
The packs cannot show that a disk was rolled back, [but nodes can](#disks-that-were-rolled-back).

Reading all raw packs would take days. Stopping at the newest period that has a shard's step is unsafe, since a fenced owner can store a step in a later period than an idle successor's last.
So the heads are copied hourly with their period, and only later raw packs are read. All kept packs are read.

## Disks that were rolled back

An operator who wrongly said `--disks-are-current` got published blocks sealed again, with other numbers.

| Option | Outcome |
|---|---|
| Always lose the unsealed blocks, as a restore does | Not built. Every honest rebuild would leave acknowledged rows uncounted. |
| Look at files' change times, or a note in memory | Not built. A volume's snapshot keeps the times, and a power cut takes the note. |
| Have the command listen to nodes before it opens the install | Not built. It cannot know how long to listen, and sealing has a rule for that already. |
| **The owner holds the blocks that ended before the rebuild until a node has gone past the log's end** | Chosen. A Hello that has had more answers than the log has batches shows a rollback, and the cluster gets a gap. No record or message changed. |

The first rule took any skipped batch for a rollback. An independent check found it wrong both ways. One damaged batch in a spool cost an honest rebuild all of its cluster's unsealed
blocks. And nodes that had only their Close left to send skipped nothing, so 8 published seals changed. Now the node tells: its `unanswered_seq` follows only Acks, and not batches that it gave up.
The spool keeps that number, since an adopter would otherwise send its answered batches again, and hide the rollback.
At first the adopter still awaited those batches, whose late answers its Hello no longer asked for, and so counted late rows as acknowledged. Five simulated seeds found that.
Deleting them at once passed those seeds, but throws away rows that rolled-back servers lack. So they are set aside until the first Ack.
A dead process's spool does not say why it lacks its first batches, and neither does a node of 0.5.0. Those still count as a rollback, which is the safe side.

If no node returns, the two histories differ in no byte that is left, so the operator's word stands.

My first version sealed nothing in 5 of 6 honest seeds. A shard parks a stream that is far ahead of its seals, and those seals were waiting for that stream.

## What the simulation found

`--rebuild` pauses an owner with a seal in hand, loses etcd at a drawn step of a commit, may empty a disk, interrupts the rebuild, and does it all twice. Half of the seeds have a retention of 6 s.

| Finding | Cause |
|---|---|
| A sound install was refused. | A step named a checkpoint in a pack that was too old to be read. The copied head has its place. |
| In 3 of 90 seeds, spooled rows were excluded for their clock. | An empty store took the wall clocks' time as exact, 0.2 to 0.5 ms outside the nodes' bounds. It now allows 25 ms, as after a reboot. A restore had the same fault. |
| In one seed, the log did not lead to a commit. | The checker's fault. A put that is tried again stores the same bytes in two packs, and the rebuild took the other. It now compares digests. |

## Who opens an empty install

A folder's note opened a new install at its first command, and `init` did so from anywhere else. The folder cannot hear of that, so its note reopened the install after a loss of every disk.
No token can mend this while there are two ways in, since empty servers remember nothing. Always asking for `init` would break every documented install. So the other way went:
`init` needs the folder, and spends the note before it asks. A note names the change time of `install.toml`, so one in a copy, or one that is put back, is void.
An operator who deletes a copy's note, and ignores the message about the original's, can still leave one behind.

## Tests

| Changed | Now |
|---|---|
| The expected failure `test_an_install_that_was_initialized_from_elsewhere_is_not_opened_again_by_its_folder` | `test_an_install_cannot_be_initialized_behind_its_folder_s_back`, `test_a_note_that_is_left_in_a_copy_or_put_back_opens_nothing` |
| `test_an_install_that_starts_again_empty_outranks_the_grants_of_the_one_before` | It names the install's id. |
| The simulation's check that the log leads to every commit | By digest, not by place |

An independent check found the match by digest as strict. The digest covers the step and the place of the one before, so only the same commit can match.
`test_the_checker_sees_the_commits_that_a_rebuild_drops` shows that a real loss is still reported.

It also rolled every disk back by 8 s. The rebuild then sealed published blocks again, even with `--accept-loss`, which acted only on a loss that the command had seen.
That option now always stops the runs.

A warning in the runbook left the unsafe case as the default. The command cannot know, so it now refuses unless told either `--disks-are-current` or `--accept-loss`.
Tests that ran a plain `rebuild` give the first, and assert the same.

The set-up that `test_disasters.py` and `test_hard_restores.py` repeated is now `started` in `tests/creating.py`. An independent check found it as strict.
