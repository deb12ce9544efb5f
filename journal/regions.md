# Spanning regions

## The problem

Zones spread copies over regions, but two syncs in any two zones still gave the acknowledgement. Nodes called any server, so two in three called
a far one. Over 80 ms, blocks of 1 s cost a neighbour with blocks of 20 s over a tenth of its rows. And safety has a price: at 9.8 bytes a
measurement, 200 million a second would send 170 TB a day between regions.

## The default

`Layout.is_safe` asks for two regions where there are several, and `seated` first tries to give no region a majority. It is the rule for zones, one level up.

## Homes

| Question | Options | Chosen, and why |
|---|---|---|
| Who says where a cluster is at home? | The region of the doors that its nodes call; each node; the bundles; an operator's patterns in the metadata | The last. Doors change in exactly the failure that matters. One misconfigured node must not decide what can be lost. Bundles would need a restart of every server for each new cluster. |
| How does repair know a pack's home? | A table in etcd; the pack's name | The name, which has its period and lane already. It is no part of `Lane`, since retention keys tables by that. |
| What if a region stops being a home? | Its packs stay; repair spreads them | Repair. Otherwise `status` could not say that any region can be lost until the last of them had expired, and no region could be retired. |
| What if no owner at home is able? | Another region takes the shard; it waits | It waits. Elsewhere it could not replay, and its tries would take the owner's four places for replays. An owner's shards also share one commit, which a write to a lost home would stop. |
| How few zones may a home have? | Two; three | Three, so that a home costs no tolerance of zones. |

| By itself, at 3 million measurements a second | Bytes between regions, each | Median answer |
|---|---|---|
| Default | 9.827 | 1.04 s |
| Homes | 0.079 | 0.76 s |

By default a shard's owner is in any region, so two batches in three cross once more on their way to it. By counting, that is a quarter of the default's bytes. It is not built.

## Near servers

The plan gave `Hello` the node's region. That needs a setting on 30,000 machines, and whoever forgets it gets the wrong default, so nodes measure.

| Option | Why not |
|---|---|
| Race the regions at every call | In a storm near doors are slow, so each call would cost three handshakes. |
| Start another call when TCP takes over 20 ms | It needs no regions, but a node that is short of CPU would do so in any install. |
| Learn the regions only from `Welcome` | Two joiners in three would pay two far round trips, and then a second handshake. It remains for files that name no regions. |

So only a stream's first call is a race. The far calls are hung up before their TCP handshakes end. On nine real servers, joiners were confirmed in
0.15 to 0.46 s with homes, and 0.38 to 0.52 s without. Their owners were quiet. A busy one adds up to a second, until its next commit, and
under load [the slowest miss 2 s](../docs/regions.md#what-crosses-regions). The machine had twice as much work as cores, and I did not separate that from the product's own delays.

An independent check did, in the simulator, with 120 joiners and owners that commit only on the tick. The way to the owner takes up to 0.08 s, the tick up to 1 s,
the syncs 0.11 s, etcd 0.21 s and the way back 0.07 s. No round trip is spare. The worst took 1.83 s, behind a commit of 0.85 s. On real servers with a load average of 26,
the case whose 99th percentile had been 3.7 s gave 1.56 s, and a worst of 2.42 s. So most of the miss was the machine's, but the design has only half a second to spare.
A commit for each joiner would gain up to a second, and in a large deploy cost more than all the measurements.

The regions were first a key of `client.toml`, which nodes of 0.5.0 refuse. They now stand before the certificate, as the install's key does.

## A joiner behind a horizon's move

The promise check once saw a joiner take 2.12 s. We first blamed the tick, but an owner with under 100 streams does not wait for it. In the simulator, with that check's
experiments, over one commit in twenty took 0.9 to 1.17 s. A horizon had moved, so its compare failed, and it made five trips to etcd: the try, the heads, the catalog's key, the experiment, and
the retry. The middle three are now made at once, since an owner can tell which horizons are due. Reading the key with every commit would do as well, at a cost to every commit.

| Simulated, with two seeds of 150 joiners in each mode | Before | After |
|---|---|---|
| The longest commit | 1.17 s | 0.75 s |
| The slowest joiner, by default | 1.77 s | 1.39 s |
| With homes | 1.42 s | 1.17 s |

Seed 1 of the promise check then passed once in each mode, with joiners of 0.20 to 1.32 s. The failed run's record is gone, so this is its likely cause, and not a proven one.
With 3,000 nodes and 50 joins a second on a quiet machine, we saw no gain: the worst of 4,200 took 2.24 and 2.62 s before, and 2.72 and 2.26 s after. That tail is not traced.

## Short blocks

`Use` names its experiment, `Dating` keeps a deadline and a margin for each, and `Send.only_for` names those that fail. The plan had only the vague rows in mind.
A slight contradiction of the clock was also judged by the shortest block, and so was the deadline of a spool after a reboot.

## What the runs found

| Find | Cause | Now |
|---|---|---|
| With one home out for 30 s, treatment was withheld in every region. 7% of a run's rows were `expired`, and every promise held. | In an experiment's first minutes the watch reads every shard's log for earlier levels. | It leaves out a silent home, and the promise check looks for such rows. |
| `wait` said that data was lost just after `give-up`. | The loss check's answer lasted 30 s. | It waits for a fresh one. |
| `remove` of a home's dead servers never returned. | It waited for second copies, which repair may not make elsewhere until they are removed. | It waits for those afterwards. |
| After its first server was lost, a node called any region. | `Welcome` came before the first round trip was measured. | The turns are dealt again when the nearest region changes. |
| 80 s after the keeper's region was destroyed, 461 rows near the ends of kept windows were excluded. | The new keeper was sure only to 35 ms, and servers 140 ms from it to 105 ms. | That is the documented rule, and the rows could be washout. The check follows it, as below. |
| With the chart, a pod's zone replaced its `REGION/ZONE`, so two syncs in one region were an acknowledgement. | The label has no region. | The bundle's holds. |
| `rebuild --disks-are-current` went on though a home's disks were empty. | It asked whether two regions had lost their packs. | Once homes have been set, it asks that of each region's zones too. |
| `rebuild --accept-loss` then dropped that home's published seals. | Only its steps led to them. | It finds them in the kept packs, as `give-up` does. A segment that no server has stands for the lost steps, or `export` would fail for good. |
| A rebuild forgot the homes, and repair copied all their packs out. | They were not in the copies of the metadata. | They are. |
| After a rebuild with a loss, `wait` said that the install was whole. | The servers had checked the logs while there were none, and that answer lasts an hour. | They check again once it opens. |
| In one run of seed 1, `wait` said that any region could be lost, and the next loss ended etcd's quorum. | A seat was vacated just as a cut ended. Its member still seemed well when `wait` asked, and was a learner by the time that repair had finished. | `wait` asks again at its end, and [a vote counts only on the leader's word](#who-has-a-vote). |

`export` was slow between regions, since a scan follows links one round trip at a time, and asked any region for them. These are two exports each of four clusters'
four minutes, half a million rows, on nine servers that had just started on a busy machine.

| Change | By default | With homes |
|---|---|---|
| None | 23.3 s, 19.0 s | 14.7 s, 10.2 s |
| Scans go to a cluster's home, and a server's main process reads in its own region | 23.3 s, 18.9 s | 7.3 s, 5.2 s |
| Workers read there too. Scans run in one, which the first try overlooked. | 5.9 s, 3.5 s | Not run |

## Who has a vote

In that run the leader vacated the seat within 0.2 s of the cut's end, and the member ran on for 6.2 s before it learned so. `wait` and `status` asked only the member.

| Option | Verdict |
|---|---|
| Ask twice | It narrows the gap, and does nothing for `status`. |
| Read a list of members | Any one member's may be old, and etcd 3.4 has no linearizable one. It also shows a vacant seat as a voter, at the same URL. |
| Have the leader answer through that member | Chosen. The leader drops a removed member's messages, and a learner refuses the call. So one call shows that the member is among the leader's voters, and reaches it. |

`wait`, the chart's stop hook and the commands that need whole servers commit the barrier. `status` is asked often, so it makes a linearizable read, which costs no sync.
The answer is of that moment: a removal that is decided but not yet committed does not show.

`tests/deploy/test_votes.py` has a real member that names a leader which no longer answers it. Both its cases fail without the change. One run of `regions` with seed 1
on nine servers then kept every promise, at a load average of about 40. Its seat was vacated 6 s before the cut ended, so it did not repeat the failed run's timing.

## Tests that changed

| Test | Change |
|---|---|
| The simulation's check of rows that are excluded for a right clock | A row must be vague in the experiment that excludes it, where any experiment would do. It allows for a stored time that was floored, by under 1 ms. |
| The simulation's check of syncs in two zones | Where there are regions, it needs two of those, unless the pack has a home. |
| The promise check's `tallies` | It allowed no right clock an exclusion, though the manual of 0.5.0 already does if the interval is over 0.2 s wide. Nodes in regions now note their intervals. A row may be excluded only within half of such a one, and 150 ms, of its own edges, and only once a region has been out. |
| Its `acknowledgements`, `crashes` and `closes` | They expect no export of a row whose `record` returned in the experiments' last half second, or after them. Only a stalled worker has one, since workers stop a second before the end. |

An independent check found the first two right: the wire lets a node floor a time to the millisecond after it has judged the row. It found the first version of the third too
loose, since that allowed 150 ms in any run, whatever the interval. In seed 1 the intervals reach 205 ms after the failover, and 607 rows of 533,000 are excluded. With those
intervals struck from the record, the check fails.

A second independent check took the final `tallies` and `fates`, read them against the manual of 0.5.0 and `vague_spans_us`, and falsified a record of seed 1 with 533,334 rows.

| Check | Tried | Result |
|---|---|---|
| `tallies` | Every included row that it does not excuse was called `clock`, and then every washout row was called included. | As strict as the promise. It named them all, with the 29,541 within 150 ms of an edge of the 5 s blocks. It excuses 1,146 rows there, and 833 were excluded. |
| `fates` | A node's last row was struck from every export. | Caught until 0.5 s before the end, which is the error that `exactly_once` allows a row's time. No row of the record is later than that. |
| `fates` | A row that returned in the last 0.5 s was struck from one export only. | Too loose: it passed, though the other exports showed that the row was in time. Such a row now has no excuse. |
