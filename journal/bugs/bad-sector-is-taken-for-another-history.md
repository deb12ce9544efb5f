# A bad sector in one etcd database is taken for another history

**Found by** a model tester of the core.

**How it showed.** The pages that held the key `restore` were zeroed on one of three stopped servers. None started, and `wait` and `recover` said that the disks held different histories.

**Cause.** The fix that tells histories apart by their opening searched the database's bytes. It took `catalog` with no `restore` for an install from before there was `init`.
Damage looks the same.

**Fix.** The key counts as absent only if the whole tree of keys can be read (`deploy/etcd/database.py`). Otherwise the opening is unknown, and the disk is treated like any damaged one.

The tree must also hold `catalog`. A member that is killed as it writes the opening has new pages that its tree does not lead to, and `restore` may be in none of them.
Repeats of the first test below found that: it failed 4 of 40 runs on a busy machine, each with such a file.

Treating every absence as unknown was not built, since a restore could then overwrite a history from before `init`.

**What is left.** A flipped bit in the name of that key, in a database that has no checksums yet, still reads as an absence. That loses nothing, and the message gives the remedy.

**Tests.** `test_an_opening_in_a_lost_sector_is_not_one_from_before_init`, `test_an_opening_that_a_kill_left_half_written_is_not_one_from_before_init`.
