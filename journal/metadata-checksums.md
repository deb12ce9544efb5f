# Checksums lie beside the values, and an operator opens an empty install

## Problem

Any bytes passed for metadata, and so did none.

- etcd checks its log, but not its database. A value that was damaged in one member was served until the launchers next compared
  members, for up to five minutes.
- SQLite had checksums, but only the launcher read them, at a start, and it skipped experiments' values.
- A server without its disk started a new install, and acknowledged rows that were gone once the disk was back.

## Where the checksum goes

Servers of 0.5.0 read and write the same keys during a rolling upgrade.

| Option | Outcome |
|---|---|
| Append it to the value | Old servers refuse trailing bytes in MessagePack. Not built. |
| Wrap the value, once no old server works | It is the cheapest to run. But every process needs to know of that moment, a returning old server cannot read even the assignment, and adding a checksum to an old value moves its revision, which fences its owner. Not built. |
| Read everything from two members | No new format, but twice the calls, and nothing for SQLite. Not built. |
| A second key, in the same transaction | Chosen. SQLite has had that shape since 0.5.0, so neither store's values change. |

The second key also shows a key that is lost: its checksum is still there.

CPU for each transaction, in ms, as the mean of 600, in two runs on a busy 32-core machine. A commit moves 13 heads of 300 bytes.

| | Three etcd members, before | After | The caller, before | After |
|---|---|---|---|---|
| Commit | 6.97, 6.50 | 7.92, 6.50 | 1.13, 1.18 | 1.29, 1.13 |
| Heartbeat | 5.45, 4.97 | 6.37, 5.60 | 1.06, 1.16 | 1.28, 1.20 |
| SQLite's commit | | | 1.40, 1.40 | 1.41, 1.47 |
| SQLite's heartbeat | | | 1.16, 1.00 | 1.15, 1.23 |

That is up to a sixth of etcd's part, or under 1 ms a second for each process. The main job was not measured again.

etcd takes 128 operations in a transaction, and ours may have 120. Those with over 64 go as two transactions inside one, with the same
compares. We do not nest them all, since etcd sends a nested read through its log.

## One rule for what cannot be checked

An old server leaves a value newer than its checksum, or a checksum with no value. Damage can look the same. So neither is guessed at:
such a copy needs a second member, at the same revision. Then its checksum is written, and one member is enough again.
To create a key needs a second member's word that it is absent, which covers a head that 0.5.0 wrote.

**A wrong guess.** At first, when the second member had the key, the write was sent to that member, to fail its compare there. Every
member applies a compare to its own copy, so it succeeded on the damaged one, whose revisions were one ahead from then on. Now it is not sent.

The same can follow from any commit that compares a key whose name or revision is damaged. That member then has stale values with good
checksums, until the launchers' comparison replaces it. They compare at each start, which is when a damaged name takes effect, and every five minutes.

No checksum can show that. But such a member numbers every later commit wrongly, so each launcher also compares one key every 5 s, the
one that every heartbeat writes. That gets the member replaced soon. Meanwhile [a second member confirms every answer](bugs/damaged-member-confirms-refused-commits.md).

## Who opens an empty install

| Option | Outcome |
|---|---|
| Refuse nodes that look older than the install | What 0.5.0 did. A node born meanwhile looks like a first one. Deleted. |
| A note in the bundle, spent at the first start | A Secret or an image cannot spend it, and those are the very cases. |
| The first `create` | A job that repeats its `create` would open an install that only lacks its disk. |
| Always `switchback init` | Chosen in the end, for every install but those of `up`. It costs a step. |
| A note in the operator's folder, spent by its first command, and `init` for all else | Tried first, as `up`, `wait` and `status` were the documented next steps already. |

An empty store now starts in the state that waits for a restore, so `await-restore` only has to refuse `init`.

The note had [one hole](bugs/leftover-note-opens-an-empty-install.md), which an independent check found on a real server.

## Tests

| Removed or changed | What replaces it |
|---|---|
| `test_a_value_that_is_damaged_in_one_member_s_database_is_never_read` named only the damaged member, so it could never pass | The test of that name in `tests/storage/test_damaged_etcd.py`, with three members, with two, and with that one alone |
| `test_spools_are_kept_until_the_disk_is_back` let a quiet cluster's node in | It now demands that every node is refused. |
| `test_an_install_that_is_meant_to_be_empty_takes_its_nodes_back_at_its_first_experiment` | `..._once_it_is_initialized` |
| `test_an_install_that_starts_again_empty_outranks_the_grants_of_the_one_before` | It initializes the install first. |
| `test_sqlite_leaves_wal_mode_and_keeps_what_was_only_in_that_log` | Its old file has no table of checksums, as a real one has none. |
| The chart's test created its experiment through the API | It runs `status` first, as the manual does. |

An independent check read each of these against the test that it replaces, and found none weaker.
