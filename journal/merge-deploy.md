# Merging deploy and the metadata

0.7.0 and the parked work (bd0dd2e5) had each rewritten how etcd is run and called. 0.7.0 is the base, since its rules guard against losses that had been seen.

## What was chosen

| Question | 0.7.0 | The parked work | Chosen, and why |
|---|---|---|---|
| A member applies a commit differently | A second member confirms every answer. | [Marks](etcd-marks.md), over a hand-made gRPC client | 0.7.0's. It costs a second call, and between regions up to three round trips. Marks may replace it later, as a measured step. |
| Who opens a new install | Only `init`, or the `up` that made it | A note in the folder | 0.7.0's. It needs no rule for copies of the folder. |
| A blocked write to a dead member | A limit on etcd's sockets | The launcher hangs up in the dead member's name. | Both. Only the second works in a container. |
| etcd writes its database | Every second | Every 5 s, for less CPU | Every second. 0.7.0 reads landmarks from that file. |
| The leader's upkeep | It looks every 5 s. | Mostly one gRPC call | 0.7.0's, since the gRPC client is gone |
| `wait` and `remove` | `copies.py` and `faults.py`, with a scrub | They knew regions and homes. | 0.7.0's, with each pack judged by its own home's layout, and a wait for a survey that is behind |

From the parked work came also the seats for regions, `WatchedKey`, a vote that counts only on a leader's word, the return to the nearest member, and the end of a write at an election.
The last three now use the JSON gateway.

The launcher no longer acts on the file `await-rebuild`, since no command could finish that rebuild. `rebuilding.py` stays, and now sets the `history-*` note aside too.

## The parked work's test found a hole in 0.7.0

One member loses the latest value of a key, and so takes a fenced owner's commit that the others refuse. The second member's checksum then differs from the answer.
The witness allowed for a later write by asking what the first member had at the second's revision. That revision was *before* the commit, where both agree, so the commit was confirmed.
0.7.0's own test missed it, because its members already differed before the commit.

A linearizable read after an answer cannot be older than that answer. So a second member that differs, and is at an earlier revision, now outvotes the first.
`test_a_member_that_has_lost_a_key_s_last_value_confirms_no_commit_of_a_fenced_owner` failed before that, and passes now.

## The witness was too slow between regions

The plan was to accept about 140 ms more for a commit. All tests passed, the promise check's lost region too. But `benchmarks.regions --rate 3e4 --nodes 120 --stall 60`, with nine servers,
showed healthy servers passing for dead all through a run.

Every heartbeat writes one key, so a second member has mostly seen a later write. The witness then read twice more at the first member, and each of the three reads went by way of the leader.
With a new connection or two, that overran its second.

What a member has at a past revision is final, so that read needs no leader. The witness now makes it at once, and takes the old way only if the member has yet to apply that revision. It compares the same entries.
Also, a slow write's look for an election is no longer cancelled, which had closed a connection. The two changes were not measured apart.

| The longest wait for an answer, in regions that are not cut off | The parked work | Merged | Mended |
|---|---|---|---|
| A zone is destroyed (`--destroy 20 --seconds 60`) | 3.2 s | 26.5 s and 15.1 s | 5.0 s |
| A region is cut off (`--cut-off 20 --seconds 110`) | 4.2 s | 24.7 s | 6.6 s |
| The median wait, in either | 0.9 to 1.0 s | 1.1 s | 1.1 to 1.2 s |

Each figure is one run, and every total was exact. In the mended run with logs, a server still passed for dead once as the install started. storage/test_witness holds the number of round trips, and fails on the old code.

## Tests that were removed or changed

Paths are under tests/. All of 0.7.0's tests here are unchanged, but for the first two rows.

| Test | What happened | Its replacement |
|---|---|---|
| deploy/test_silent_member, in a container | An expected failure of 0.7.0, now fixed | The parked work's test, run in a container. It has the same limit of 2 s, forces the blocked write, and demands that no commit waited for it. |
| deploy/test_chart_values: the notes of three servers outlast their pods | An expected failure that named one remedy. Nodes now witness a rollback instead. | backup/test_older_folders |
| storage/test_grpc | It went with the client. | None is needed. |
| storage/test_damaged_etcd: three tests of marks and of `Comparison` | They went with that code. | 0.7.0's tests of the witness, and of a member that is out of step |
| The same file: a fenced owner's commit | It expects the witness's words. | |
| storage/test_meta_contract | The parked work let a refused write move the revision. | 0.7.0's stricter form |
| storage/test_meta_faults: a write is never sent again | The parked work's fake spoke gRPC. | 0.7.0's form |
| deploy/test_missing_disk: two tests of the folder's note | They went with the note. | 0.7.0's tests that no command but `init` opens such an install |
| deploy/test_regions: `wait` lasts until a vote is back | It moved to test_faults, on that file's fakes. | The same check |
| deploy/test_regions: a scan goes to its home first | It went with the command `homes`. | None while that is closed |
| deploy/test_tolerance | A message names a restore, as in 0.7.0, and not a rebuild. | |
| deploy/test_changes, test_disasters, test_install, test_s3, test_upkeep, test_vacancy, test_wrong_etcd; storage/test_damaged_sqlite | The parked work repeated calls or lengthened timeouts, which [0.7.0 had refused](steady-tests.md#not-taken). | 0.7.0's forms |

The tests of the silent member, of votes, of the fenced owner and of elections passed 12 runs each, begun at a load of 138. All but the first also passed 8 with `--pauses 1`.

One more test is new: `wait` promises to bear a region's loss only while every bundle is current. 0.7.0 had that rule for zones, and a clean merge would have left regions out of it.
