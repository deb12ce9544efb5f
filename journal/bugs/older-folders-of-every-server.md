# Three servers started from older copies of all their data folders

**Found by** a model tester of the core.

**How it showed.** All three data folders were rolled back together, and the bundles were not. A halted experiment ran again, 16 or 17 published seals got new digests, and `audit` passed.

**Cause.** Only SQLite [noted its revision in the bundle](older-metadata-served.md). An etcd member that is behind is caught up by the others, and here none was ahead.

**Fix.** Every second, each member notes in its bundle the history, term and index of the last entry that it has applied. With no quorum, nobody starts if the freshest log is behind a note, until `recover`. A healthy install cannot meet this, since a majority has logged every applied entry. The danger was a note that outlives what an operator gave up, as the single server's [once did](latest-data-refused.md):

| After | Why the note stops nobody |
|---|---|
| A restore, or an empty start | It names another history. |
| `recover` | Members that take part overwrite it. It names the last recovery that its member had applied, and does not count once a log has a later one, even if its disk was emptied. |
| A return to 0.6.0, whose histories share an id | It is the file `had-data`, which that release overwrites. |

At first a note counted only beside its own disk. A model tester of the fix emptied that disk and rolled another machine back, and a halt was undone in silence.

We had thought of a revision, as with SQLite. But that can be read only from a quorum, by when the members have voted.

**Cost.** Two local calls to etcd and one unsynced write of 40 bytes, each second on each member.

**What is left.** Copies from the last second pass. So do all copies if the notes go back with them, or are lost. The chart keeps them in memory for three servers or more. A second claim for each pod would mend that, but Kubernetes refuses to change the claims of a StatefulSet, so `helm upgrade` would fail. We did not build it.

**Test.** `test_three_servers_do_not_start_from_older_copies_of_all_their_folders`, and the rule's cases in `tests/deploy/test_turn.py`. `test_the_notes_of_three_servers_outlast_their_pods` is expected to fail.
