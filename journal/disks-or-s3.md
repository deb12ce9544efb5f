# Segments on the servers' disks, or in S3

## Problem

On disks, we own replication, repair and scrubbing, and the servers' disks bound how much raw data is kept. Some users already
run an object store and would rather give it all that. Others have none. Which is the default, and what does the other cost?

## Both, measured

Both ship, behind one `SegmentStore` and one contract suite. `benchmarks/stores.py` ran the same load on each, alternately.
[Past runs](past-runs.md#disks-or-s3) has the setting and the medians. In the order that they ran:

| Run | Servers and etcd, CPU-s per million | SeaweedFS | Together | Mean ack, ms | Seal p99, s |
|---|---|---|---|---|---|
| Disks | 0.564 | | 0.564 | 223 | 1.91 |
| S3 | 0.490 | 0.238 | 0.728 | 218 | 2.00 |
| Disks | 0.549 | | 0.549 | 229 | 1.94 |
| S3 | 0.466 | 0.175 | 0.640 | 250 | 2.20 |
| Disks | 0.566 | | 0.566 | 215 | 2.01 |
| S3 | 0.438 | 0.162 | 0.600 | 238 | 2.09 |

**Disks stay the default.** S3 takes about 18% off the servers, which no longer receive and sync each other's copies. But the store
spends more than that on a single copy, so in all it cost more in each pair of runs. Its seal p99 was later in each pair too,
by 0.08 to 0.26 s, with no network between. It is also one more service whose outage stops every seal.
The gap in acknowledgements is within the noise: most of that wait is for the next commit cycle.

GETs outnumbered PUTs three to one, on a load that nobody audited. 40 clusters sealing every 4 s, followed by three read models,
make 30 a second, which is what was counted. On disks those are local reads.

## Choices inside the S3 store

These were decided on paper. Only the chosen side was built.

- **An object for each put, not each segment.** A commit already gathers all of a process's shards. With 40 busy shards, an object
  for each would be 120 PUTs a second, against the 9.8 measured. Larger objects would mean holding acknowledgements back.
- **An object is a pack**, with the same frames and references. That costs 44 bytes a segment, and there is no second format.
- **Heads stay in etcd.** So a store needs no conditional write, which not all of them have. A name is used for one content only,
  so a slow request can be raced by a second, with the hedging that disk reads already use.
- **obstore**, as an optional extra. It is one wheel with an asyncio interface, and does TLS and signing outside the interpreter.
- **Keys are saved at `up`, and a server hides `AWS_` variables from the library.** Otherwise where segments go would depend
  on the shell that last started a server. The price is that instance roles do not work.

## What went wrong

- **A lifecycle rule on `raw/` was the plan for retention.** It would lose data: checkpoints are raw too, and an idle shard's head
  leads to objects of any age. So the servers delete, by the same eras as on disks, with a folder for each era so that they list only what has expired.
- **SeaweedFS looked ready after 2.7 s.** It took one write, and then stalled others until about 15 s after its start, logging
  that it waited for volume servers. A shorter election timeout changed nothing. The tests now wait for twenty writes, which takes 16 s.

## Not shown

No real cloud store, no network delay, and no power cut under the store. The likely weak point is a takeover, which walks up to 128
segments backwards, one GET at a time. At an assumed 30 ms each that is 4 s more. Keeping the references of the open chapter
in the newest segment would let them be fetched together.
