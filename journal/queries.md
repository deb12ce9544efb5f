# Measuring by a query

*This feature was taken out before it was released. [The choice of a base](choice-of-base.md) says why, and how to bring it back.*

## Problem

Bookings live in a warehouse, and many teams' figures only in Datadog. A command that gives a count and a sum for a cluster and a window
reaches them all. The hard part is the wait. Rows may take hours to arrive, while a grant forgets a block 10 s after its end, the agent
remembers the schedule for an hour, and a stream that closes lets its blocks seal at once. Built like `--prometheus`, each restart of the agent would have lost
two hours, which is a quarter of all data at three deploys a day.

## Options

Only the rows in bold were built, so the others have no numbers.

| Matter | Option | Why not, or why |
|---|---|---|
| The answer's form | Add the count and the sum straight to the tally | No limit on the count, and other experiments need not wait. But `audit`, `export` and the refold after a doubt all work from rows, and each would need a second path. |
| | **Rows, through a source's stream** | Exclusion, audit and export come free. A window holds at most 8 million, and every experiment of the cluster waits, since the rows would be late for any that had sealed. |
| The past schedule | Keep it in the agent's state folder | A new pod has none, and a second agent has another. |
| | **The grant lists the open blocks, with their stamps and their stops** | The agent remembers nothing. `Stamps` was no use in any case: it stamps a past interval as stopped if the experiment is stopped *now*, so a pause would have excluded the two hours before it. |
| Taking over | From when the last stream ended, as for a scraped source | That is the loss above. |
| | Each batch names its window, and the ledger compares and swaps | A large answer takes several batches. |
| | **From the last owner's watermark** | A stream owns the query once, and only one that has never sent a watermark may claim it. Or else a standby's watermark, already on its way, could pass over hours unasked. |
| Windows | One for each kept window | Six times fewer queries there, but the checks on carry-over read the slices, and one doubt would exclude the block. |
| | **One for each slice** | 13 for a block |
| The question | Placeholders in the command line, or SQL in the experiment's file | The first pastes text into a command. The second lets any author run SQL as the agent. |
| | **Environment variables, and the file names the agent** | `psql` reads them with `\getenv` and quotes them itself, so the recipe needs no script. |
| The harm watch | Judge the rows as they come | They are two hours old, so it would blame the wrong arm. |
| | **Leave the metric out, and refuse a limit on it** | Seals still stop a harm. |

## Wrong guesses

- **A query is one more source among the cluster's nodes.** The analysis divides a named span by the number of serving streams. Beside 75 apps,
  a query that failed for a whole block would have lost 1.3% of it. A query that went on reporting would also have hidden that every app was silent.
  It is now no serving stream, and its gap is the whole cluster's. That overstates the loss of the other metrics, which is the safe side.
- **Lagging is a fault.** `status` would have called every block overdue for two hours. The owner now says how far behind it means to be.

## The whole job

`make pgbouncer-example` runs PostgreSQL 15 and PgBouncer, three clusters that share the pool, and three servers. One server is killed after 60 s, and the query's agent
after 90 s, with 10 s of blocks waiting for it. The truth is about -20 ms. The machine had a load of 50 to 100 on 32 cores.

| Run | Verdict | Latency | Bookings, from SQL | Seals with a gap | The pool once the agents had stopped |
|---|---|---|---|---|---|
| Sound | `better`, launched and handed over | -20.8 ms (-21.2 to -20.3) | -0.1 points (-3.1 to +2.6) | 0 of 72 | 6 |
| Sound, once a launch had to earn its handover | The same | -22.4 ms (-24.2 to -20.7) | -1.0 points (-2.7 to +2.6) | 0 of 72 | 6 |
| `--harm`, which costs 20 points | `harmful` | -21.6 ms (-22.4 to -20.9) | -17.9 points (-21.3 to -14.5) | 0 of 72 | 2 |

It takes over five minutes and its guardrail is random, so CI does not run it. CI runs the recipe on a table that is filled in advance, kills the agent, and
compares every seal with SQL.
