# Totals outside experiments, and the forecast of the disk

## The problem

Nodes record whether or not an experiment runs, and every row was stored. No command could read those rows, and `plan` asked users for a file of
the very history that the servers had. Nothing warned that a run would fill the disks until it had.

## Totals

Only the last option of each table was built.

| To decide what is outside | Why not |
|---|---|
| By stamp, on the node | A node with an old grant has no stamp for rows that a new experiment must count as excluded. |
| By time, but keep the last minutes raw in case an experiment comes | Every row is in the last minutes when it arrives, and packs cannot be rewritten. |
| By time, against the blocks that the ledger has opened | Chosen. A commit already failed if a block had been created under it, so the race needed no new code. A test stalls a `create` past its start to show that. |

| To hold the totals | Why not |
|---|---|
| A ring in the ledger | Two weeks of three metrics is about 1 MB in every checkpoint. |
| A link of reports in every commit | 1.2 million links a shard in two weeks, read one after another. |
| A chain of their own | Backup, restore and splitting would each have to learn of it. |
| In the ledger for an hour, and then in the chain of reports | Chosen. |

A batch with any row in a block is stored as it came. Cutting it would save ten seconds of rows at each end of an experiment, and need an encoder on the server.
For a batch inside a running block the whole cost is one comparison for each group. A fleet with no experiment now stores 0.03 bytes a measurement, against 8.7.

The simulator's checkers read rows from the log, so they now take those of a totalled batch from what its node cut. That first failed in 18 seeds of 100,
because couriers and restarted streams send batches that no witness had seen. The product was right.

## The forecast

| To learn the rate | Why not |
|---|---|
| The growth of the disks | With no experiment they no longer grow, and that is when `create` needs to know. |
| Reading the ends of the logs | Hundreds of megabytes for each `status` at tenfold, and a backlog looks like traffic. |
| Each connection's measurements over the time that its watermarks have covered | Chosen. It is known from the first batch, and a backlog does not raise it. |

A batch's header says how many bits each column has, so the effect of another precision follows without trying it. In `python benchmarks/stored_bytes.py`:

| | Forecast | On disk |
|---|---|---|
| 0.1% | 1.99 | 2.00 |
| float32 | 3.74 | 3.74 |
| Exact | 7.25 | 7.25 |
| 0.1%, from nodes with 83 requests a second | 2.78 | 2.83 |

The sizes of a segment's and a checkpoint's overhead in it are estimates, made before those runs. It does not know the daily cycle unless nodes have been
connected for a day, which is why `--force` exists. To compare an experiment's bytes with the free space would refuse every experiment on
an install whose retention keeps its disks steadily full, so the past is modelled too.
