# A shard's life has names, and its step does nothing by itself

## Problem

A review found that `Shard` called itself a state machine, yet held both stores and started three kinds of background task. Each
kind had its own retry loop, its own log line and its own way of being stopped. A shard's life was implied by six fields in three
classes. A step was asked for in two ways, `wake` and `hurry`. None of this gave a wrong answer, but the storm was hard to reason
about in it, and [the doors](doors.md) had to rewrite half of it anyway.

## What it is now

| Before | Now |
|---|---|
| `held`, `stopped`, `epoch`, `_claims`, `_released_us` | `Stage`, and one coroutine, `OwnedShard.live`, that walks through it |
| A lost ledger closed the shard and opened another, and dismissed its nodes | The shard goes back to `WAITING`, and the doors attach its nodes again |
| Tasks in `Archiver`, `Refolder` and `Siblings` | `Ready.errands`, and one runner with one retry loop |
| `wake`, `hurry` and `left_over` | `Pace.ask`, with one deadline |
| `placement` imported `ingest`, and `ingest` imported `placement` | An import contract forbids the first |

## Options for the errands

| Option | Why, or why not |
|---|---|
| Each step lists all that it wants, and the runner cancels the rest | The purest. But a step that runs out of budget never reaches the code that asks, so its reads would be cancelled and begun again for ever. |
| **An errand is an object that the shard keeps, and drops when it no longer wants it** | Chosen. The shard still has no loop and no store, and a test can run an errand by hand. |

A mark used to be looked up as its Hello arrived. Now that waits for the first step, so its result asks for the next step at once.

## What went wrong

- The first refold errand kept the head that it was listed with. When that head's raw data expired it retried for ever, where the
  old code had begun afresh from each new head. An existing test caught it. The errand now reads the latest head at each try.
- Owners take the first cycle after full disks with the retention period that they last knew. If it had moved on, the whole backlog
  was stored twice, on disks that had only just been freed. That was there before, and a change of timing exposed it: 119 kB stored
  for 61 kB of backlog. They now read the period first.
- A shard would not split if all its streams fell in one half of its range. A seed that had always drawn kinder ids hid that. It now
  splits whenever further halving would part them.
- The simulator's histories began to differ between runs. `asyncio` keeps a group's tasks in a set, and cancels them in the order of
  their addresses. That had not mattered while a simulated server had no workers. Simulated tasks now hash by their number.

## Not done

- The review wanted `frozen` as a stage. Full disks are a fact about the process, so it stays in the commit loop.
- `Siblings` still polls etcd, from every 25 ms. A watch on a cluster's heads would fire at every commit of every sibling, and it would
  need two watches for each shard, since the first shard's key is no prefix. We did not measure one.
- The code did not shrink. The doors and their feeds are larger than the relays and redirects that they replace.
