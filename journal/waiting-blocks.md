# Blocks that wait move to the archive

## Problem

A shard bounded its memory by holding back every stream that was 8,192 summaries ahead of its oldest open block. That block may wait
`missing_after` for a silent node, which is half an hour by default and up to 30 days. So [one vanished node stopped its cluster](bugs/one-lost-node-stops-its-cluster.md).
We want three things at once: no wait for a node stops another's rows, memory stays bounded, and a seal still waits as long as its file says.

## Options

None of the first four was built.

| Option | Why not |
|---|---|
| Drop the bound, or only compress in memory | Memory and every checkpoint then grow with the wait. |
| Seal early when the room runs out | A node that returns in time would be late. That is a weaker promise. |
| Refuse experiments whose wait would not fit | Stated limits would shrink, and an outage makes the same pile. |
| Forget the sums, and fold the raw log again before the seal | It needs a new record too, reads every row twice, and raw packs may expire while the disks are full. |
| Store the sums in the archive, and add them back at the seal | Chosen. Sums are exact, so seals do not change. |

It takes three records, and so ledger format 8. Packing comes first and apart from storing, since rows go on arriving while a page is written.

## The gate had a second job

It also kept streams in step after an outage, so that each block was tallied once for all streams. With no order at all, each stream would sweep through
every block in turn, and each sweep would be archived. So a shard that is far behind takes its queued batches oldest first. That is only an order: when the older ones run out,
the step goes on with the rest. Streams that are up to date go first, and then those that are closing. A `Close` cannot be sent before a long backlog, so `Send` says `is_closing`.

## What failed

We first packed only what the tallies held. But rows wait in the fold until a checkpoint, which then filled 150 blocks at once, and the long simulation's seed 8
outgrew a segment. A shard that is far behind now gives overdue blocks their rows at each step.

## What it costs

- A healthy cluster packs nothing. Each step makes a few more passes over its open blocks.
- Pages are never deleted. A block that waited beyond the room leaves about one more copy of its seal, and one for each later sweep through it.
- Each open block still keeps its plan, its counts and a pointer, which is a few hundred bytes.
- If a page is lost for good, only its experiment waits, and `give-up` names that block as lost, to the end of its pair.
