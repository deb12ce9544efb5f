# Limits on HTTP callers

5,000 idle connections took 243 MB of a server, and 300 stalled uploads took 1.3 GB of an agent. An agent that ran out of descriptors
logged 234 MB a minute and missed a halt, because asyncio's server logs every failed `accept`.

| Option, judged on paper | Verdict |
|---|---|
| Timeouts alone | Memory is then bounded only by how fast callers come. |
| Count in a protocol under the event loop's server | The loop accepts a whole backlog before any protocol is made, so descriptors still run out. |
| Stop accepting at a limit | Idle callers then shut out `halt` until they time out. |
| Accept one at a time, and at the limit hang up on the longest idle | Chosen |

A cap on connections does not bound uploads: 1,024 of 4 MiB are 4 GiB. So bodies share 64 MiB. Counting declared lengths would let 16
silent callers use it all, so the bytes that have arrived are counted, and a body that arrives in one piece is never refused.
