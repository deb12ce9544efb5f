# Opening `rebuild`, `give-up` and `homes`

The merge had left the three closed, since they broke rules of 0.7.0. Each rule, and what was done about it:

| Problem | Options | Chosen |
|---|---|---|
| Copies of the metadata held webhooks, which backups keep out. | Encrypt them with the servers' token, or leave them out | Left out, in `store_copy`, which every copy passes. The token can be rotated, and the packs outlive it. A copy notes who had one, so `rebuild` names them. |
| A halt waited 0.25 s for its copy. | Keep that, or wait for nothing | Nothing. Each server's file of halts repeats it, and nodes keep it. Other changes wait up to 10 s and then say that they are in force but not copied, since a rebuild would undo a confirmed revocation in silence. |
| A rebuild was a new opening, at which nodes forget their halts. | Keep the opening unless a loss is accepted | That. The key `restore` stays under 128 bytes. A node of an earlier opening is no witness any more. |
| Each restore has its own folder in a bucket. | The folder with the latest date in its name, or the one last written | The one whose last kept pack is newest, among those with a copy. An operator can give up a restore and go back to the folder before. |
| A server that awaits a rebuild put its recent objects back into the install's first folder, which would also have made that the newest. | Keep the folder with each object, or let the command say | The command says, and waits for it before it reads. Objects of 0.7.0 have no folder with them. |
| After a rollback, a bucket still has the lost history's copies and steps, with higher revisions. | | Both count on from the time of the rollback, and a whole copy ends what it lacks. Without that, a rebuild brought back a run that only the lost history had. |
| `removed/` was not copied. | | It is, and `install.toml` adds its own. |
| `time-set-back-by` was not copied. | Copy it, as the plan said | **No.** It only reconciles the servers' memories with their bookmarks in etcd, and both are gone. A running server that read it would set time back by that much once more. |

## Cost

An install that nobody changes stores one copy an hour, of the heads that moved. A horizon's move wakes the copier, which compares and stores nothing.
`tests/backup/test_copies.py` counts the copies. We did not measure the CPU.

## `give-up`

It needed little. `export` now gives what is left of the rows of its gaps. In a bucket that does not sync, it reads its own objects back as a restore does.
A rebuild that lost nothing replaces no history, so steps from before it are now followed across a hole.
The three older expected failures asked the servers to go on without a segment by themselves. Only an operator knows that a copy will not return, so they now have a `give-up` step.

## What following the runbooks showed

We followed each on three or nine servers as on real machines, under load, and killed a server in the middle of the command. No seal changed.
After a rebuild, `status` warned of a restored backup. And between the restarts that follow the removal of a home, `wait` says that data is lost, which the runbook now expects.

## A wrong guess

A script wiped four of nine servers after `wait` had called the install whole, and `audit` then said that rows had expired. We suspected the loss check.
But `remove` had refused, and said that no disk may be wiped. So the four were still members, and `wait` was right that the install could bear the loss of one.
The word "expired" probably came from `audit` going back past a lost checkpoint, into packs that had expired. It now stops at that checkpoint.
