# Merging the parked features with the fixes

## The problem

The product existed twice. Release 0.7.0 (0e5e88ec) had 340 commits of fixes. The parked work (bd0dd2e5) had the relay, the Go and
Java clients, Kubernetes, a central store, candidates, regions and teams, and had been reverted when its tests proved unsteady. Both
began at 0.6.0. A fix made on one line would have had to be made again on the other.

## Options

| Option | Why not, or why |
|---|---|
| Bring features over one at a time | The parked work is one commit of 1,088 files, and candidates alone are named in 44 source files. Each slice would be cut by hand and cost a full run of the tests. |
| Let git prefer one side | Either preference left files that do not parse. |
| Revert the revert, and resolve by area | Chosen. 241 files conflicted. Nine owners worked in one checkout, each on files that nobody else edited, so every break between areas showed at once. |

The conflicts were the easy part. The danger lay in 74 source files that both sides had changed and that merged cleanly, and in
features that no test of a fix had ever run. Each area's entry lists those, with every test that it changed: see [the index](README.md).

`launch` is deleted. It was a second engine for verdicts that skipped the checks, and it shipped a leak that crashed every process.
`rebuild`, `give-up`, `resume` and `homes` have no command and no route. `changes.resume` stays as a function, but a restore ends a
run for its nodes as it did in 0.7.0: the parked grant said "suspended", for which nodes give no receipt.

## The ledger and the wire

- **Format 7.** The parked work had no gate, since it took format 5 for unreleased. A log holds a batch's own bytes, so a server of
  0.7.0 may have stored fields that it could not read. 0.7.0 handled two such fields at their call sites. Eight would have been
  eight places to forget, so `ledger/old_batches.py` now clears them all in one table, before anything reads the batch.
- **Old seals would have failed `audit`.** The parked rule that a doubt in the guard window does not reach back over a gauge's sample
  merged cleanly, and applied from format 5. The same reports gave a doubt from 44.998 s under 0.7.0 and from 59.998 s under it, and
  doubts are in the digest. It now applies from format 7. It goes by the log's format at the seal, and not by the block's, because
  the server that closed the block chose the rule.
- **Seven arrays had two fields in one place.** The released fields come first. A comparison of all 186 array types of 0.7.0 with the
  merged ones found only appended fields. `tests/wire/arrays.txt` now pins them all.
- **`Experiment.arms`** was bytes on one line and a dict on the other, and the merged class silently defined both. The bytes are now
  `settings_key`, which covers candidates too, and replaces a private copy in `changes.py`.
- **Units.** 0.7.0 converts every series to its metric's unit. The parked gauge over a counter has a unit that is not its gauge's, so
  it alone is left as it is.

## The matched coin

The parked work gives a verdict under `coin = "matched"` on the user's word that the clusters share nothing, where 0.7.0 also wanted
`settles_within`. Behind a shared autoscaler that verdict was wrong in 90% of runs, and the word stood only among its reasons. Asking for
`settles_within` again would have asked for an unrelated statement, and given up the one quick way to a gain of 0.5%. So the first
line now says that the run cannot rule out harm through anything shared.

## Tests that changed here

| Test | Change |
|---|---|
| `tests/schedule/test_launching.py` | Deleted with `launch`. |
| Two tests that stand in for earlier releases | Their stub takes the format that it is now asked about. |
