# Labels: a breakdown with almost no new machinery

## The problem

A change can help one route and hurt another, and the mean hides that. A breakdown must keep every promise: exact, bounded, the same however a cluster
is split, refolded against doubts and recomputed by `audit`. It must cost nothing to those who use none, and a released server must read every batch.

## How a label travels

| Option | Outcome |
|---|---|
| A field in the group | Not built. A released server would store it, but every reader and the packer would have to carry it. |
| A column of codes, with a dictionary | Not built. It is the cheapest with many values, but the C fold would have to scatter rows, and the format would change. |
| **A constant column whose name is the label** | Chosen. Groups are already keyed by their columns' names. The wire, the packer and the C fold are untouched. |

A node with labels sent 1,000 measurements to a server of release 0.2.0, which acknowledged and sealed all of them, and passed its audit.

In the SDK, `label` swaps the request's stamp set for a cached variant, as `merge` does. So `record` has no new branch.

## Which values are tallied

The first N values that a shard meets depend on the order of arrival, so two shards would disagree, and a refold could not undo the choice. The N lowest
by hash merge exactly, but may leave out the busiest route. So the experiment lists its values. That also fixes the number of comparisons before any data is
seen. Each value's tally is one more entry among the block's metrics, so merging and withdrawing needed nothing. The price is a list to write; `export` has every label, listed or not.

The node's own limits only protect it from a label such as a user's id. They start afresh with each block.

## Cost

`python benchmarks/labels.py`, for each measurement, with batches of 6,667 and values that fall as one over their rank. The machine was at a load of 50, so times
vary by a third. This leaves out the network and the smaller copy.

| Values | Request | Cut | Ledger | Bytes |
|---|---|---|---|---|
| None, before labels existed (5 runs) | 227-304 ns | 102-159 ns | 31-43 ns | 7.35 |
| None (5 runs, alternating) | 217-296 ns | 85-132 ns | 25-37 ns | 7.34 |
| 1 | 400 ns | 81 ns | 32 ns | 7.35 |
| 10 | 487 ns | 202 ns | 49 ns | 8.39 |
| 80 | 586 ns | 474 ns | 134 ns | 9.71 |

`benchmarks/ledger.py --seed 1` gives the same digests before and after. Without labels, a plan, a seal and a spool's shape each gain one byte, for an empty list.

## What went wrong

- I took `omit_defaults` to trim the end of an array. It does not, so the new field would have changed every released digest. The digest now leaves it out itself.
- For an error rate of 0.1% on a rare value, all twelve intervals held at once in only 54% and 72% of 200 runs. The pairs that counted had no error at all, so their scatter was zero,
  and the floor of one measurement did not apply because some other block had one. With a floor of one event, that became 98% and 97%.
- Without the whole block's count, a rare value's few requests were weighed against all the block's exclusions, and the block was taken for lost.

## Open

- A breakdown takes 6 ms for each value and metric at 40 clusters by 1,008 blocks, and 74 ms at 400. The largest allowed then takes about 18 s, once for each new set of seals, and the page waits for it.
- A quantile by value and a ratio by value have tests, but no calibration. Early looks are calibrated only at twelve pairs, where every interval held.
- There is no test of whether two values' effects differ.
