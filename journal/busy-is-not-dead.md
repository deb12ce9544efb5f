# A busy server is not dead

## Problem

In [the second try at three regions](three-regions.md#the-second-try), running servers were found dead 62 times. Their shards moved, the replays starved their
neighbours, and a region that had been cut off never caught up. A heartbeat had 2 s, and its only slack came from how slow the *assigner's* own heartbeats were.

Unless a row says otherwise, real figures here are single runs on a machine with two to three times as much work as cores.

## The rule

A server measures how late its own timers run, and gives its heartbeat twenty times what that exceeds 50 ms by, up to 12 s. It says so in each answer to the
others' calls for its time. They give it as long as it gives itself while it answers, a quarter of that once it is silent, and nothing if its port refuses.
One late timer counts for nothing, since it may have met a pause. So a server that was not behind fails over exactly as before.

| Option | Why not |
|---|---|
| A longer limit for all | Every failover would pay, and Farepath has only 5 s. |
| Alive while it answers calls | One that is cut off from etcd alone also answers. Only the server itself can tell that from being behind. |
| A thread or process for the heartbeat | It would still wait for its starved etcd member. And the heartbeat vouches for the assignment that owners obey, so they would still stop. |
| Alive while its kernel takes connections | So is a paused one. |

None of those was built. The price of the rule is that a machine which vanishes while it is far behind may be silent for 3 s more.
In one lost zone of 27 machines, the assigner was found dead after 7.6 s, and the zone's other two after 2.7 s. We did not trace the 2 s beyond that price.
At Farepath a killed server was found dead in 1.1 s, and the worst wait was 3.5 s.
A single stall of over 2 s, with no warning, is still taken for a pause.

## What each change gained

`verification.simulation.crowd --fault starved` gives one server's own process turns of up to 1.5 s. `benchmarks.starved` puts all of a real server's processes
on one core with busy loops, at half of Farepath's rate.

| Change | Measured by | Before | After |
|---|---|---|---|
| The rule | The simulation, two seeds | Found dead in both, 4 shards moved, worst waits of 3.6 and 6.6 s | Never, none, 0.6 s |
| Its calls to etcd wait up to four times as long | 24 loops | With the rule alone, 22 heartbeats failed in 40 s. | 3 |
| Both | 12 loops | Found dead, 13 shards moved, 363 reconnections, worst wait 9.5 s | Never, none, 58, 8.6 s |
| Both, with the next two rows | 27 machines at 400 million a second | 62 false verdicts | None |
| A home that comes back waits for its servers, and an owner's share is of its home's work | The assigner alone: nine servers return over 3 s to 200 shards | The first got all 200, and there were 544 moves. | 223 |
| The same share | One of three homes has four times the work, with noise, for two minutes | 69 moves | None. At eight times, 88 became 29. |
| Shards are sent back only to a server that has come | The first of those two | 223 | 200 |

We expected the rule to be enough. On real processes it made things worse at first: each call to etcd that timed out lost its connection, ten probes then began
ten handshakes, and no heartbeat got through for 30 s. The simulation has no handshakes with etcd, so it could not show that.
With 24 loops, which leave a server 4% of a core, it is still found dead again and again. Its shards stay away, since it never stays for 20 s.

## A slow host

On 27 machines, one or two hosts always kept 40 to 60% of a server's time. Its commits took 2 to 4 s, and its nodes' waits rose to 56 s. It was relieved only
after half a minute, since an owner lagged only after 20 s of spending whole budgets. And when another region was cut off, shards were sent back to it.

Now a cycle of over 2 s counts as being behind, 10 s are enough, and a second step follows after 20 s. Most servers of a home may lag without any counting as slow.
One saturated server also lost all its shards for no logged reason. We inferred that a majority said that they could not call it, so that verdict now allows
for slack and for late answers, and the assigner logs its reasons.

With these and the changes to the watch below, the worst steady wait of 27 machines at 400 million a second fell from 29 to 5.6 s. Those runs had other changes too,
and other hosts. The server that leads etcd still gets a full share, and after a zone's loss it was relieved only at 44 s.

## Seals in a burst

A link holds all of a shard's experiments' seals. A user's read fetched them all, passed the follower's 256 MB, and then had to publish them all itself.
The watch waited for the publisher. Now the reader of each shard's server divides its links once, and gives any other reader one experiment's part.

| Option | Why not |
|---|---|
| A publisher for each range of shards | It makes 27 times as many chunks, which [lost before](summaries.md#options). |
| A chain for each experiment | It needs a new format, and a head with 100 references. |
| Fetch whole links, and drop the rest | 27 readers would each fetch 370 MB, mostly from other regions. |

With 100 experiments on 600 clusters, in one process with no network:

| | The reader's CPU-s | It fetches | The 27 servers' CPU-s, in all |
|---|---|---|---|
| One experiment's seals, before | 12.6 | 386 MB | |
| Waiting for the publisher, before | 16.6, at the publisher | | |
| Four experiments' seals, now | 0.6 | 33 MB | 1.4 |
| The same, for a pair's second block | 2.1 | 79 MB | 2.9 |

The publisher is no faster, but neither a user nor the watch waits for it. What `status` reads of experiments that are dealt elsewhere still does.

## The watch's questions

Every reader still asks every server. On nine servers, those questions took about 2% of owners' samples, so we did not share the answers. What hurt was elsewhere:

| Find | Change |
|---|---|
| Calls that overlap each need a connection, so a slow owner met a handshake for nearly every question. | A server has one call under way to each owner, with all the questions that wait. |
| After half a second, a reader asked a slow server through two others as well. | It does not, if that server answers its own, and is only slow. |
| Each look at a halt's receipts made every owner tally its latest rows for every experiment, which was 5% of their samples. | A report tallies an experiment only while one of its metrics has not been read. |

These three were not timed apart. Owners had missed 1,654 questions in a run of 27 machines at 400 million, and then missed none at 300 million.

## The slice's waits after a kill

At a third of the slice's rate, on a machine with a load of 90, the worst wait was 69 s *before* the kill, and 53 s after it. The senders stalled for up to 16 s,
no running server was found dead, and the owners spent an eighth of their time on steps. So that run measured starved senders.
It was not repeated on a quiet machine.

## Tests that rested on a seed

These changes shifted the long storms' histories. The one seed that showed a known bug no longer did, and none of 29 found a planted one. Both are now staged.
