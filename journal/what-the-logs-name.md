# Judging wholeness from the logs

## The problem

`wait` and `status` compared the disks' lists of packs. A pack that had lost every copy was on no list, so `wait` said that the install was
whole, and `lost_bytes` was 0, while clusters were stuck. The lists erred the other way too: a damaged orphan counted as lost for ever.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Remember every pack that any server has listed | It is forgotten when the servers that knew are replaced, and it counts orphans. |
| Name each pack in etcd, with its commit | A write on the hot path, 9 million keys, and nothing for stored data. |
| Chain each writer's packs to one another | Nothing for stored data, or for a writer's last pack. |
| Walk every log, as `backup` does | Exact, and in constant memory. But it takes 0.55 ms a chapter, and two weeks of 40 clusters have 0.75 to 3 million. That is 7 to 28 minutes, after each restart of a rolling upgrade. |
| The same, and leave a summary | Chosen. |

## How it works

**When.** A committed segment was on two disks, so it is lost only if a server goes, restarts or finds damage. After any of those, a server
knows nothing until a walk has begun since, and `lost_bytes` is null. One server takes the turn in etcd, and all read its answer. A quiet
install walks once an hour. A server that cannot reach all the live ones does not walk, or it would tell the rest that their packs are lost.

**The summary** holds the heads that were walked, and each pack's spans, in pages of at most 100,000 packs. A pack mixes shards, so the exact
spans of a walk that goes shard by shard would be as many as the segments. Each segment is therefore widened to the start of the good span
around it, which may take in orphans. So a summary can prove that nothing is lost, and never that something is. If it fails while every
server answers, the logs are walked from their start. That also covers a summary that is itself lost, and a page of marks that has been
replaced. If some server is away, its figure is given as it is, since the server will most likely return.

**Retention** is read before the walk and again after it, since packs expire meanwhile.

## Cost

`python -m benchmarks.log_walk`, on one core of a busy machine, with the chapters in memory. Single runs.

| Log | From the start | By the summary | Memory, above 41 MiB at rest |
|---|---|---|---|
| 20,000 chapters in 20,000 packs | 11.0 CPU-seconds | 0.05 | 6 MiB |
| 140,625 chapters in 9 million packs (`--chapters 140625 --segments-per-pack 1`) | 89 | 26 | 68 MiB |

Each walk also reads the tail and the last checkpoint of every shard that has moved, as retention does each hour. The write path is
unchanged. The servers' inventories still hold every pack of the install. The walk asks them one thing, which spans of a pack are held,
so it will not stand in the way of splitting them.

## Wrong guesses

- I took a segment that no inventory lists for lost. A server that has just started holds more than it lists, so the first such segment is
  read before it is believed. Later ones are not, since each read waits 4 s for the dead.
- I made `lost_bytes` null between servers too. The last release cannot decode that, and would have shown upgraded servers as down. It is a
  number between servers, beside `logs_checked`, and null only in the answer to a user.
- A server lists its folder only every 5 ms a pack, so `wait` could have passed just after files were deleted. A new asker now makes it list again.

## What it does not do

The servers do not check a bucket, though [`wait` does](bugs/wait-calls-a-frail-install-whole.md), so `lost_bytes` is null on S3. Damage inside a file is found by the scrub or by a read, as before. The figure is a
lower bound when a link is lost, since what lay behind it cannot be counted. Nothing gives up a lost segment yet, so `wait` fails until it
returns or expires.

## What the check cost `wait`

Starting a killed server and waiting for it took 3.4 to 4.5 s, against 1.7 to 1.8 s in 0.5.0. `wait` slept half a second before each of its three surveys,
and each server listed its folder only at its next round of upkeep, up to 2 s later. Now `wait` sleeps only when something is lacking, and the listing starts when it is asked for.
It takes 2.2 to 2.9 s, against 1.7 to 1.9 s beside it on a busy machine. The server listens about 0.2 s later than in 0.5.0, and `wait` by itself takes about 0.3 s longer.
