# The wire and the ledger: one break for all that is planned

## Problem

Candidates, the relay, slow targets, central sources, a node's own suspensions and a rebuild from the logs all change what nodes send or what
logs hold. Each release so far raised the ledger's format and added branches to it. This page plans them together, so that the move to format 5 is
the only migration, and the protocol's number stays 1. Changes 1 to 8 are built, with [these departures](#where-the-plan-was-wrong).

## What is in place

| In format 5 | What it makes additive |
|---|---|
| A seal's later fields are digested by name, unless they have their default. | Any new field of a seal |
| A death names its own node, apart from its stream. | Clients of a relay or an agent, crash loops, stuck changes |
| `unrecorded` is a signed change, and nil means unknown. | A relay adds up its clients' changes. |
| `outlasting` is keyed by arm. | Candidates |
| A cause is any word. | New reasons for a target's unconfirmed span |
| The old rules end at format 4. A later `Upgrade` only raises a number. | A gate for new records, with no conversion |
| `formats.holding_back` names the servers of an earlier release. | Refusing a feature until every owner can read it |

## Rules for adding

1. **Append a field, with a default that means what its absence meant.** That holds for messages, batches, records, states and seals. Never
   reuse a place. Use nil where a peer that says nothing must not be read as zero. **But append nothing to a part of a seal,** such as
   `BlockPlan`, `Missing` or `Death`. A digest covers today's encoding of those, so every stored one would change. Give `Seal` a field beside it,
   and `Open` one for what a plan lacks. `tests/upgrade/test_digests.py` holds this.
2. **A new rule follows only from a new field or record.** A log that lacks it then replays as before, with no branch on a format.
3. **A new record, or a new value of a closed set, waits for every server.** Those sets are `Status`, `Arm`, `Role`, `Trouble` and a missing span's reason.
   Between releases, raise `LATEST_FORMAT`, which the servers' gate already follows. The same goes for a batch's new field that changes a seal: an
   owner logs the bytes that it cannot read, so a replay may heed the field only after the `Upgrade`. Until format 5 is released, none of this needs a new number.
4. **What goes to a node gets no new value in a closed set, and no new tag.** It would fail to read the whole frame. Use a new field.
   That includes tokens, which go from node to node. A decoder's limit, such as 64 experiments in a stamp set, is a closed set too.
5. **Whatever an older node ignores must leave it on control, or be safe to ignore.**
6. **The old rules share `targets.py`, the fold and the roster with the new.** Strip each new report field in `frozen/ledger.py` if it could change an old seal.

Fields that wait for their feature were left out. Under rule 1 they cost nothing later, and a guessed shape would have to be kept for ever.

Receipts for halts, and the fixes that may need a format 6, are planned in [receipts.md](receipts.md).

## The changes, in order

The order puts lost data first, and then what others build on. The new verdict and the guarded rollout need nothing here: they are schedules, and
read what seals hold already.

### 1. Epochs, versions and halts reach the logs

A segment has its shard and its epoch already. To rebuild an install from segments alone, add one record, `Catalogued(name, history)`, with the bytes of an
experiment's history as the metadata holds them. A cluster's first shard logs it whenever its versions, halt, suspensions or set-asides have changed,
before the first `Open` that rests on it. The state keeps the latest for each experiment that has an open block, so a checkpoint is enough.
It changes no seal. A rebuild takes the longest hash chain, and any halt in any log.

A halt's reason is a field of the history, so it comes along. Nodes need not know it: `Halted` stays a list of names.

A tail that no head names counts unless a segment of a later epoch follows an earlier link. So a new owner must store a step before it answers anything,
which `Resume` does today. Open: a fenced owner's last segment may hold a seal that was never published. The rebuild must prefer the later epoch's.

Only a head leads to a shard's checkpoint, its reports and its parts, and none of those says which epoch wrote it. Once retention has deleted the early
segments, no replay can make up for that. So `Segment` gains the rest of the head that its commit replaced: `checkpoint`, `reports` and `parts`. A rebuild replays the
last step from there. Credentials, the retention and the audit trail are in no log, so a rebuilt install starts with those of its bundles.

Needs rule 3. A log from before the record cannot be rebuilt from until its owner has logged one, which it does at its first step.

### 2. Lost segments and lost blocks

`Lost(experiment, first_block, last_block, by)` drops those tallies and adds their time to `SealedTime`, so that their rows are late and they never
seal again. Unlike `lost_from`, it is a range, so the experiment goes on. A resume after a restore logs the same record for its gap. Readers get a
third kind of report, `LostNote`, with tag 3.

Giving up a segment is a checkpoint that does not follow from the records, as a restore's is: `lost.catch_up`, then `Lost` for each open block. Dedupe marks
after the gap are unknown, so the `Lost` record also sets a time before which every row is late. A retry then cannot count twice. Needs rule 3.

### 3. Converging targets

They need nothing more: unvouched time is excluded, `causes` explain it, and a stuck change is a death. Kubernetes' crash loops are deaths under the
pod's name. Handing a setting over after a launch is `retired_us`.

### 4. Central sources

One agent reads many clusters, and opens one `source` stream in each. A stream for each series would put 100,000 on the rosters.

| Need | Shape |
|---|---|
| Wait for late samples | The stream's watermark lags. `missing_after` must exceed that lag, and `create --check` says so. |
| A series that vanishes | `Batch.vanished` and `Seal.vanished`, shaped like deaths, and an `uncertain` span. As a `Death`, ordinary churn would hide the OOM kills in the same count, and a death has no room for a kind. |
| Only spans that a target has read back count | As today: the cluster's targets must vouch. |
| Results say what the arms rest on | `SourceState.central`, false by default, and `Seal.central`, a count that is 0 by default |
| A ratio over two sources | Two metrics, with `SeriesRule` fields appended. The ledger sums each as now. |

### 5. The relay

A relay is one `app` stream for each cluster. An id cannot move, so the first client that must vouch makes it open a second, in the first shard.
Clients are no streams, since the saving is in having fewer of those.

| Need | Shape |
|---|---|
| A client's death | `Batch.deaths`, as built |
| A death in the right block | The relay's watermark waits for each client's last sign of life, since no death is dated behind it. |
| Clients that do not count their requests | Their rows go in batches of their own, since `unrecorded` speaks for a whole batch. |
| Its lost rows | `Dropped` gains `node`, empty by default. The seal's `Missing.node` then names the client. |
| Who was there | `Batch.clients`: the names that joined or left, each with its time. `Seal.clients` has their count and the first 2,000. |
| How many share the traffic | That count, which the analysis uses in place of the number of streams |
| A client with a callback | The relay merges its clients' reports into one `driver`, which vouches where all of them do. |
| A restarted relay | It adopts its own spool, so batches keep their bytes. |

A client's table and rows are a protocol of their own, between it and the relay. Servers never see it.

### 6. Thresholds, and a node's own suspensions

`ExperimentGrant.thresholds` is a list of `[metric, better, limit, fewest]`, empty by default. An older node ignores it, and is bounded by its lease as today.
A node that breaks one stamps `SUSPENDED`, which exists, so its rows are evidence about treatment with no change to the ledger.

`Batch.suspensions`, each `[experiment, arm, metric, from_us, to_us]`, tells the watch why. `Seal.own_suspensions` counts the streams, and is 0 by default.

### 7. Candidates

An arm becomes an integer from 0 to 8, with 0 for control. Its bytes in stamps, vouches, plans and seals stay the same, and so do stored digests.
Names come from the version, so seals need none. `create` refuses candidates while `holding_back` names a server.

A grant with a third arm fails to decode today, with all its experiments. So such an experiment goes into `Grant.experiments` as an older node can
read it: expired, with control's settings twice, and every arm 0. That node runs control, excluded, in that experiment alone. The real entry goes into a new
`Grant.replacements`, a list of byte strings that are decoded one by one. A node takes each that it can read in place of the entry with that name.
Later changes to a grant can use the same list. A suspension of one candidate is a field of that entry.

Tokens are decoded whole too, so one stamp with a third arm would make an older node exclude its request from every experiment. Such a stamp goes into a token
as `MIXED` with arm 0. Its real arm goes in a field appended to the token's form of the stamp, which an older node skips. Spools that may hold one get a new version.

Thresholds come first, so that they are keyed by arm from the start.

| Other option | Why not |
|---|---|
| A flag in Hello for each ability | Each needs its own encoding of the grant on the server. Two such flags have just been deleted. |
| Make every entry of `experiments` a byte string | It breaks every node of the last release. |

### 8. Regions and teams

Where copies go, and which server owns a shard, is no part of a log. For near servers, `Welcome` gains `regions`, one for each of `servers`, and `Hello` the node's
own. Both are safe to ignore. Home regions keep seals apart from raw data, as packs of kind `kept` already do.

`clock_in_doubt` excludes a batch from every experiment, which is how one's short blocks cost another. `Send` and `Deliver` gain the names of those that it
holds for. Empty means all, so an older server takes the safe side. The spool must keep the names. Needs rule 3.

A server that ignored a credential's cluster patterns would give it the whole install. So such a credential gets a new `format`, which older servers refuse.

### 9. Forwarding batches as they are

A door would pass on a node's frames undecoded, and the log would hold them as it does now: `Deliver.batch` is already the node's bytes. Only the feed
between servers changes, by a new message that `Introduce` offers. No stored format does. The two rewrites, of a repeated call and of rows outside every
block, stay with the owner.

## Where the plan was wrong

The rules for adding held: eight changes went in side by side, with no new format and no branch on one.

| Planned | Built | Why |
|---|---|---|
| A `Catalogued` record in every cluster's log | Servers copy each change of the catalog to kept packs ([rebuild](rebuild.md)). | A history can take 1 MB, which every checkpoint would have held. Credentials and retention come along too. |
| Three references in each segment | One note of about 60 bytes on the new head | It is smaller. |
| A `LostNote` report | `History.gaps` ([lost blocks](lost-blocks.md)) | Readers and the analysis have the history already. |
| `Batch.vanished` | `SourceReport.vanished` | Only sources send it. |
| A relay's second stream, to vouch | None | A node with the role `cache` keeps its own stream. |
| A suspension's end in the batch | Only its start, told once | The rows' stamps show how long it lasted. |
| Nothing more for converging targets | `CacheAnswer.converges_us`, `CacheState.overwritten` and `GrantedRun.holds` | The washout must fit the target, `status` must name a deploy tool, and a restart inside a long hold would hide a leak. |
| An arm as a plain integer | An enumeration that also takes 2 to 8 | The bytes are the same, and the code for two arms needed no change. |
| One candidate's suspension as a field of the entry | `GrantedRun.withdrawn` | The winner becomes arm 1 of a later version, so a number means something only within a run. |
| A new version of spools for candidates | None | The present one is unreleased, and 0.5.0 leaves it alone. |
| `Hello` names the node's region | The node measures which servers are near | It needs no setting. |
| Nothing for more experiments | Those past 64 travel in `Grant.replacements` | An older node refuses a longer list. |
| Nothing for halts | `Batch.halted` | [A late batch proved nothing](flaky-tests.md). |
