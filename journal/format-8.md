# Format 8, and what else differs from 0.8.0

## Problem

[Archived tallies](waiting-blocks.md) need three new records, which 0.8.0 cannot replay. And work that followed 0.8.0 had added fields under its number, 7, as if it had never been released.
Model testers showed what that did: an old owner ignored a field that a new replay heeded, so `audit` failed for good.

## The plan

One raise of the ledger's format covers the release. No other stored or sent format changes its number, but for the reader's summaries, which are made anew.
[The rules for adding](wire-and-ledger-plan.md#rules-for-adding) still hold.

| Change | How 0.8.0 and this release get on |
|---|---|
| The three records, and two fields of a tally | Only in format 8, which no ledger gets while an old server can work. |
| A batch's `unrecorded_each`, a source's `names`, and any later field that changes a seal | A replay heeds them from format 8 (`ledger/old_batches.py`). No grant invites the first until then. |
| `Send.is_closing`, `Grant.gather_us`, and new fields between servers, in etcd and in a relay's table | Safe to ignore, with defaults that mean what their absence meant |
| The verdict that one server asks of another | It had gained a field, and is an array of fixed length, so `status` failed through old servers. The field was unused, and is gone. |
| A second note of a stream's last Ack, beside the spools | 0.8.0 passes over it. |
| [Baggage](short-baggage.md) | The releases ignore each other's. Services that call each other are upgraded together. |
| Pauses, teams, homes and implied guardrails | Their gates compared with the latest format, and would have refused them in this upgrade. They now compare with 7. |

We compared the fields of every struct and named tuple in the two releases. Renames were all of positional fields, or kept their encoded names.

## What failed

The raise at first left a home with no owner. An upgraded server took no shard while any old one worked, and a home's shards can have no owner abroad. This is the first raise since homes came.
Moving on as soon as one home needs it would strand the other homes. So an upgraded server in a home takes shards, and keeps them at format 7 until all move on.
It archives no tallies until then, so its memory grows while blocks wait.
