# Three servers start from older copies of all their data folders (open)

**Found by** a model tester of the core.

**How it showed.** All three data folders were rolled back together, and the bundles were not. A halted experiment ran again, 16 or 17 published seals got new digests, and `audit` passed.

**Cause.** Only SQLite [notes its revision in the bundle](older-metadata-served.md). An etcd member that is behind is caught up by the others, and here none is ahead.

**Why it is open.** No fix was built. The likely rule is that each server notes in its bundle a revision that it has read, and refuses a quorum that is behind it. But `recover` from a survivor that lagged takes the revision back on purpose, and the other bundles keep their notes. So the note must also order recoveries, restores and empty starts, or a healthy install is refused. The single server's simpler note [did that once](latest-data-refused.md). The chart also keeps notes apart from the data only for a lone server.

**Until then,** restore a backup, and never roll back the volumes.

**Test.** The expected failure `test_three_servers_do_not_start_from_older_copies_of_all_their_folders`, in `tests/deploy/test_folders.py`.
