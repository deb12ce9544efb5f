# Reading the code as a newcomer

## Problem

The packages were built side by side, each against its neighbours' public faces. That keeps imports running one way, but nobody
sees that the next package has already written the same ten lines. So a model read all the Python under `src/` (about 30,000 lines) in one go,
and then the scenarios, the benchmarks and the tests' helpers. The rules were: one job a file, no logic twice, nothing dead,
one word for one thing, and no use of another module's private names. Behaviour and stored formats were not to change.

## What found what

| Method | Reported | Acted on |
|---|---|---|
| A search for runs of six like lines | 80 pairs, 68 of them alike only in shape (mostly lists of fields) | 2: building a link, and syncing a folder |
| `vulture`, on functions and attributes in `src/` | 19, nearly all called by a library, by C or by a template | 1: a wrapper that only tests called |
| ruff's rule on private members, in `src/` | 7 | 2 |
| Reading | | All the rest |

The guess was that the tools would find most of it. They did not, because a repeat was usually two to six lines, and written a little differently each time.

## What changed

| Found | Now |
|---|---|
| Five modules synced files or folders, each in its own way. | `durable.py`. The agent's two state files became readable only by their owner, as their folder already was. A failed write removes its draft. |
| `server/` had 49 files in one folder, 17 of them about reports and scans. | `server/reports/` and `server/scans/`. An import contract keeps the write path from depending on either. |
| The pack routes checked the servers' token after the gate had. The storage tests served those routes with no gate, so they tested only the spare check. | One check, and those tests go through it. |
| The SDK, its adopter, the agent and the bulk sender each wired a `Link`. | `Surroundings.link` |
| The rule that makes a stamp `mixed` stood in the SDK and in the agent. | `wire.stamp.mixed_unless` |
| The bulk sender mirrored the split into noisy planes, through two private names. Had the SDK's split changed, benchmarks would have sent other bytes than nodes do. | `pack_payload`. Twenty batches from each encoder, of 1 to 5,000 rows in 0 to 9 groups, hash the same before and after. |
| `audit` and `export` subclassed the client for its private parts. | `Client.lines`, and `cli/scanner.py` |
| Two places made up a block's plan only to get its slices' edges. | `Experiment.edges_us` |
| The stand-in fleet called a cache node a shard. | A shard is only ever a cluster's log. |
| The agent called the spool's private methods. | They are public. |
| `remove` held the wait for copies that `wait` uses, and a backup's folder held the readers of a snapshot. | Each is with its own job. |
| Two to four copies each of: `SECOND_US`, `Coin`, checking a name, joining and splitting an address, ending a child, counting cores, a JSON answer, the union of spans, the limit on a segment, a time in whole seconds, several options, and the tests' wait for a condition. | One of each |
| Dead: a wrapper of `recognise`, and the general form of `EtcdMeta.call`. | Removed |

One wrong call: a constant in the simulation looked dead, because the search left out the tests that use it. They failed, and it stayed.

No comment kept a diary. One named a method that had been renamed.

## What was left, and why

| Left | Why |
|---|---|
| `Gate._clock` and `_follow` are used across `node/`, as are `Node._close` and `_disown` within their file. | A `Node` is a `Gate`, and users hold it. The underscore keeps these out of the SDK's face. |
| `node/link.py`, `server/catalog.py`, `fleet/supervisor.py` and `ledger/ledger.py` have 315 to 362 lines. | Each is one state machine. A split would put its state in two files. |
| The stand-in fleet's tally, the scenarios' judge, `promise_check/` and the calibration's generators repeat some of the product's rules. | They judge the product, so they must not share its mistakes. |
| `StreamView` has the fields of `Node`, and `DiskHealth` those of `Storage`. | One of each pair is JSON that users rely on. The other is free to change. |
| `status` and the web page each format a size, and each words a verdict. | They print different text, and merging them would change what users see. |
| Nodes and servers each have a TLS socket of their own, where asyncio has one. | Both are measured hot spots, and their modules say what they save. |
| `deploy/wal.py` reads protobuf by hand. | It needs a few fields, in 25 lines, and must stop cleanly at a torn record. A library would need etcd's schemas. |
| `analyze` looks for a file's header, delimiter and decimal mark. | That is reading what people really save, and an ambiguous file is refused. |
| A saved panel is hashed in a loop, and not by `hashlib.file_digest`. | That was tried. It passed the tests, but not the type checker. |
| Several benchmarks each start their own install. | They are scripts, and some must also run against an older release. |
| `Schedule`, `Snapshot`, `Look`, `Witness`, `Link`, `Tally` and `Mark` each name two classes. | No module imports both. They are the next names to improve. |

## A second newcomer

Another model read the openings of the modules on two paths, and the code of the second, before it read [the architecture](../docs/architecture.md). This is its account.

A batch becomes a seal so:

1. A door takes the node's connection, and feeds its messages to the shard's owner.
2. The owner has claimed the shard, which fences the last one, and has replayed its log.
3. In each cycle, every busy shard takes a step, which first opens the blocks that have begun.
4. A malformed batch is refused, and a repeated one gets only its answer.
5. A new one moves its stream's watermark, and its rows are summed for the open blocks. Rows of a sealed block are late.
6. A block is due once each stream has reported past its end, has ended or is missing, and newborn nodes have had their time.
7. The shards of a split cluster close their parts together, and the first merges them.
8. The step records the seal's digest, and the seal joins the chain of reports.
9. The segments are stored, and one transaction moves all the heads. Only then is anyone answered.
10. If that fails, the ledger is thrown away, and a replay comes to the same seals.

A halt is confirmed so:

1. The server that is asked acts at once, saves the halt on its disk, and tells the others.
2. It tries to commit the halt until that works. With no quorum it answers that the halt is partial.
3. Doors and grants tell the nodes.
4. A node names the halt in a report once no callback owes control. That is its receipt.
5. An agent reports when it has read control from its target.
6. Each shard's owner lists the streams with no receipt, and the targets and callbacks that owe control.
7. Any server joins those lists. A cluster whose owner does not answer is unconfirmed.
8. A stream with no receipt is cleared when its lease ends. A target or a callback is not cleared by time.
9. `halt` asks again while anything is pending, for 8 s, or up to a minute for nodes.
10. It names whatever is left, and fails. `status` and the all-clear use the same list.

| Found | Now |
|---|---|
| The first account agrees with the architecture. But both that and `ingest/step.py` said that a block waits for every watermark, as if a dead node would hold it for ever. | The module names streams that have ended or are missing. |
| The architecture says only that doors tell nodes of halts. No opening gave the whole path, which crosses four packages. | `server/halting/__init__.py` gives it. |
| `halt_status.py` said that a node is back once its lease ends. One with `on_flip` is not. | It says so. |
| `ledger/dedupe.py` named a package that is gone, and `halts.py` called a record a history. | Mended |

No module under `src/` lacked an opening.
