# One harness, two judges

## Problem

The scenarios and the promise check were written apart, on purpose, so that one author's mistake could not pass both. But they also each had a way
to drop a packet, step a clock, harm a disk and poll for seals. Independence buys nothing there. The promise check's way needed root and nftables,
so no test ran it, and it was outside mypy.

## Choices

| Need | Taken | Dropped, and why |
|---|---|---|
| Cuts | The scenarios' hosts around a router, with four more hosts so that each of the check's clusters has its own | nftables rules by group id. They need root, and a user namespace maps only one group. |
| A stepped clock | The check's preloaded `clock_gettime` | A `sitecustomize` that replaced `time.time_ns`. It missed `datetime.now` and C code, and took over `PYTHONPATH`. |
| Killing and pausing | `Install.kill` and `send` | Signals to the pids that `status` lists. That also tested the list, so a guard now compares the two. |
| Polling | Plain HTTP to one server at a time | The product's client, whose retries could hide an answer |
| Corruption | One function, which is told where to strike | Neither pattern. The scenarios hit each file's head, and the check hits anywhere, which a header's checksum does not find. |

The judges share no line. All eleven scenarios and all parts of the check passed before and after the move. One thing changed: `restore` would start the servers
outside their hosts, so the part `loss` starts them first. The restore at the end of `faults` still starts its own.

## Timing a fault when nodes speak rarely

The scenarios timed the longest gap between a node's answers. With a batch every ten seconds that gap is ten seconds on a healthy fleet. They now time every
batch from its cut to its answer, against the same 5 s. The first draft could have passed for two bad reasons:

- With short blocks, every node cuts at a block's end. A fault that began just after one would be over before it met a batch. So a batch of the busiest cluster
  must meet the fault within a second, and full-size runs use 20 s blocks.
- A node that cut nothing while it was disconnected would never wait. So no node may hold a measurement for longer than its interval and a second.

The promise check had the same blind spot. Its nodes flushed every 1.5 s and its blocks lasted 2 to 5 s, so no node was ever silent. The part `long-blocks` has neither.

## An exemption that grew by itself

The simulator excused a seal for whatever a stream recorded after it was marked gone. That was sound while only an operator could mark one. Then the servers learned
to do it, with the same record, and the checker did not change, so no diff of the tests showed the hole. With a server planted to give a stream up after 2 s of silence,
the old checker failed 1 seed of 25, and the new one fails 2. It now asks that the stream's grant and every `missing_after` had run out.
