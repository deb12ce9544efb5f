# A stream has one speaker

## Problem

An `flock` on a spool's folder stood for "its process is alive". Copy the folder, and the copy's lock is free. The adopter cut the
page into batch N, the original cut another batch N, and the server's Ack for one was taken for the other:
`flush` was True for 975 measurements, and 974 were stored. `tests/node/test_real_faults.py` gives exactly that on the old code.

## What may an adopter do?

Sending a batch that is already cut is always safe. Cutting a new one, skipping one, and closing are not. So those need proof of death.

| Option | Why not, or why |
|---|---|
| Ask the server whether the stream is connected | A live node that is cut off looks dead, and that is the reported case. |
| A lock on a file, which crosses NFS | A copy still has its own. POSIX locks are also dropped when the app so much as reads the file. |
| Boot id, device and inode | Chosen. A live process holds the folder open, so its inode cannot be reused, and no birth time is needed. |
| Only that | Every power cut would then hold a cluster's seals for `missing_after`, where it used to cost seconds. |
| Also the same hardware and inode in another boot | Chosen. `/etc/machine-id` and host names are often baked into images, so only the firmware's id and physical network cards count. |

Clones that share a network address can fool the last rule. So after a reboot nothing new is cut, and the worst that a mistake does is
name a live node lost for a span. A volume that moves to another machine pays the full wait.
So at first did a container that sees no hardware. Once a silent cache was kept until its Close, that wait had no end: one reboot excluded its cluster, and failed `halt`, until somebody marked it.
Two boots that both show no hardware now count as one machine if the folder has the same inode on a local disk. A block-level copy of such a disk fools that, at the price above.
The proof is a file's name and not a field of the log, because a power cut or a full disk can leave a folder with no intact record.

## Clones of a whole process

Nothing on the machine can tell a resumed snapshot, so the server's last checksum does. My first plan compared only that batch.
But two clones can cut different batches and then the same empty one, so each batch now holds the checksum of the one before.
A skipped batch breaks that reasoning too, which is what `unbroken_from` is for.

The loser gives up everything that has no answer. I considered sending its later batches again under the new id. It does not know where
the two diverged, and the rows that were uncut at the snapshot are in both. A bound exists, but it would mean rewriting batches, to save
a second or two of data unless the clone was also cut off.

A Close is checked as a batch is. Without that, the heir of one clone could close the stream just after the other had continued it, and the
survivor's next rows were in no seal and no missing span. The simulation found it once it judged clones by promise 5. Sending Close only after the last Ack
would have cost a commit at each exit, and left a smaller window.

Two clones that both wanted only to close once put each other off for 37 s. Each Hello dismissed the other's connection before its Close was committed, and their
joins kept commits half a second apart. The one that is dismissed now waits for one to three seconds. A node that has merely reconnected never hears that refusal.

## The spool that was never adopted

It happened once in 2,100 kills, so I read for causes. I cannot say which it was.

| Cause | Shown on the old code? | Now |
|---|---|---|
| A fork between taking a folder's lock and noting it left the child with the lock for life. | Yes, with the window widened | A fork waits for both steps. |
| Any unexpected exception ended the search, in silence, for the process's life. Listing a `WeakSet` while another thread connects can raise one. | No: 240,000 searches beside a thread that made folders did not hit it. | Each spool has its own task, failures are logged and retried, and the set is copied in one step. |
| One record that passed its checksum but did not decode made the whole spool "a newer format". | Not tried | It is skipped like damage. |

## One bound for a machine

Six killed processes left 8.2 MB under a `spool_bytes` of 4 MiB, and more would have left more. Adding up the folders on each write is
quadratic in processes, so they share a counter, and recount each minute. With the check of the clock and the chain of checksums, that took a
cut of 667 rows from 60 to 104 us of CPU (best of nine runs of 1,000 cuts, on ext4). A cut happens about once a second.

## The simulation

It copies spools and clones nodes. Six of the first 500 seeds failed, all in the checkers: they took a courier for a registration,
and did not know that a clone may date a row by its own clock.
