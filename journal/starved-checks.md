# What starved cores and fresh seeds showed

Slowness may cost time, but never a right answer. To test that, we pinned the independent check, with its servers and 4,500 streams, to two cores
(`SWITCHBACK_PROCESSES=4 taskset -c 0,1 python -m verification.promise_check --parts split workers`). Its limits on waits and halts cannot
be met there. Each run was made once, so the counts show a kind of fault and not its rate.

## Three faults in getting through a door

| Seen | Cause | Change |
|---|---|---|
| A killed node's spool was never delivered, and newborn nodes registered after their blocks had sealed. | A caller with one address and no grant hung up after 10 s, in case a load balancer had lost the call. It so went to the end of a longer queue, again and again. | The first call keeps its place, and a second rings beside it. |
| About 860 healthy streams were named missing. | They were in the door's queue for longer than `missing_after`, while their owner worked and counted their silence. | A door whose queue has not been empty for a second tells its owners, who then name nobody missing or gone. |
| Once the door ordered its queue, the spool again stayed undelivered. | An adopter has no grant, so it called as a new stream, and those are served newest first. | It queues with the streams that are on a roster. |

Those seals were true, since they named the spans that they lacked. But the silence was the servers' own doing. Stopping the owner's worked
time would have been simpler, and would have held up every seal during a flood. The chosen rule holds only a seal that would give up on somebody.
Its price is that a vanished node's blocks wait until the queue ends, or until an operator marks it.

A node that is born behind a long queue can still register after its first blocks have sealed. A seal answers for a stream only from its registration.
Its rows have no stamp, so no estimate could have used them, and they are stored and shown as late.

## Times that are off by a slow round trip

The check also found rows dated 0.5 to 2 s off, with no stamp in the five runs that we looked into, and a test that cuts off 1,200 nodes found rows more than 0.1 s inside the wrong block. Both run
hundreds of nodes in one starved process. Such a node reads its Pong late, so its interval is wide, and it dates a row at the middle. Of 143,617
rows in the second test, none was further off than its node's own half-width, which reached 0.4 s. An arm is confirmed only if it holds across the whole
interval, so no label was wrong. The kernel's time of receipt would narrow the interval. We did not build that, since a real process has one node.

## The simulator

We ran 4,200 plain seeds, 400 with `--races` and 100 with `--long`. Ten failed.

| Seeds | Failure | Outcome |
|---|---|---|
| 1 | A seal lacked rows and named nobody. | [A watermark had been taken back.](node-clock.md) Mended. |
| 1 | The same, for a dead clone's rows. | Its twin had gone past its last batch, so its adopter gave those rows up before it learnt of the fork, and then had nothing to declare. That Ack now counts as the fork. |
| 1 | Good rows were excluded as `clock`. | [Bookmarks had drifted apart.](fleet-time.md) Mended. |
| 2 | The same. | All servers rebooted just before an experiment was created. Time had started 25 ms wide only if one was running, but nodes keep their old time either way. Mended. |
| 1 | The same. | No fault. After a reboot of all the servers, time resumed from Hellos that had been delayed by more than the 25 ms allowed. It really had stepped, and the node was right to doubt. |
| 1 | A seal lacked rows and named nobody. | Not mended. A node was cloned and then cut off. Its twin lost power before any batch of theirs differed, and the twin's adopter closed the stream. No server could know that there were two, and the rows are shown as late. |
| 3 | Blocks were not all sealed within 40 s. | No fault. The seeds shrink `PARTS_AHEAD` to 1, or `OPEN_SUMMARIES` to 3. All pass with more time, and with that limit at its real value. |
