# What the fixes of 0.5.0 cost

That release fixed [its bugs](bugs/README.md) one by one, and chose the safe side each time. This is what users paid then. [Counting instead of guessing](counted-not-guessed.md)
and [a callback's own settings](own-settings-only.md) have since removed some of it.

- The servers take about a sixth more CPU at the reference load, by the medians of runs whose ranges overlap.
- An incident that lasts into a block on treatment suspends it, and erratic clusters are suspended up to three times as much.
- Grave harm that falls at first and then stays is suspended a fifth of the washout after its last fall, which is about 450 s in a washout of 30 minutes.
- Experiments that are suspended together resume one at a time, about two minutes apart, and a harmful one among them halts later.
- An OTLP export that is delayed across a block's end is excluded as `mixed`. A series that leaves an OTLP gauge stays named missing, unless its last value was 0.
- A large first value of an OTLP counter is named missing, and not counted, if nothing like it follows. A job that adds its totals as it ends is such a case.
- An agent that stands by scrapes its targets too, and an OTLP port is one more stream. A series with a large first value waits one reading.
- A past of up to 100 in an undated series, or a swap to a process that is up to ten intervals ahead, is taken for traffic. Both were named missing.
- A dead node is named up to about 12 s later after a door has hung or died, and not at all while a door has nodes of its cluster that it cannot pass on.
- With several servers, a new node's first time costs a call between servers, and can wait for up to a second. A node whose link has just been crowded takes up to 20 s to leave a dead server.
- An owner's first commits of a backlog are smaller. With one server, a call to a hung disk fails after a minute, where it took 2 s.
- `mark --gone` lets a block seal 3 s later. Each launcher with an etcd member syncs one byte every 2 s.
- A node whose round trips all take over 0.2 s loses half a round trip at each end of every kept window, as `clock`.
- A pause of 1.8 s of a server's machine excludes some rows as `clock` (500 to 1,200 from 18 nodes), and a batch can then wait up to 5 s.
- A run whose slowest requests outlast the washout is withheld even if both arms have them. Guardrails on rare events need more data.
- Without `settles_within`, two weeks on 40 clusters find a 2% gain in 69% of runs and a 1% gain in 28.5%, where it was 89.5% and 59%. Both miss their
  targets, and plans are longer. Slow harm is left `undecided` more often. The analysis takes at least 15% longer.
- An incident of some hours late in a hold on treatment leaves a run `undecided`, and one across a block's end can withhold a small effect.
- Blocks of under a minute halt after eight harmed pairs, where it was two to four.
- While etcd is down, connected nodes run control after 45 s if the watching server is lost too, or once a node of their cluster has called again or has sent as much as its owner can hold. They followed the schedule.
- An agent that starts with control owed, and reaches no server, restores it 5 s later.
- If S3 is down for over 45 s, connected nodes run control, where they followed the schedule.
- While any experiment's record cannot be read, all new raw rows are stored whole, and only `retention --all` deletes them.
- A late batch can wait a second for its acknowledgement, if its experiment's `keep_raw` differs from those of the running ones.
- With a shared `on_flip`, each flip excludes the call's time and 0.1 s, so such blocks are refolded from their raw rows. A driver that
  is killed excludes its cluster until its spool is adopted, or for up to `missing_after` if it never is.
- A shared `on_flip` node that is killed just before an experiment can exclude its cluster until it returns or you run `mark --gone`, even if it would have ignored it.
  An unnamed cache's that has ended for good needs that mark too, even if it ended before `create`.
- A node with `on_flip` applies its first treatment of an experiment one commit later, and sends a batch at once after a halt.
- In a rolling upgrade from 0.4.0, the servers that are still old own all the shards. One that returns after the rest have moved on gets none, and `results`, `audit` and `export` can fail through it.
- With one server, each commit writes checksums too, and each start reads all the metadata. This is not measured.
- An export into a used folder reads the earlier files, and writes `raw` twice if it carries rows over.
- A span that is excluded as `cache_unconfirmed` lasts until the requests that were under way in it have ended. With blocks of 2 to 5 s and 1% of requests taking up to 3 s,
  that was about two thirds of such rows in one run of the promise check. A batch takes 1 to 15 bytes more for each group.
- A busy server that is paused, given up by its deployment and resumed excludes its whole absence from the open blocks, where that was at most 12 s.
- While two agents of one name overlap, `--hits` counts nothing. An agent's container lasts up to 15 s longer when its cache stops too.
- An agent with a full disk takes no calls, even while a server is up. Calls' ids add up to 1.6 MB to a cluster's checkpoint.
- For a minute after a cluster's last listening agent stops, its blocks seal 8 s after their end at the soonest.
- The exit of a shared `on_flip` node excludes about 0.2 s and its start about 0.3 s, in either arm. Such a node wakes ten times a second.
- After a restore, an `on_flip` node of the backup that does not return can need `mark --gone`.
- An experiment that a callback ignores makes it apply the others once more.
- `on_flip` runs under a profiling hook, which slows its Python code. A shared or cache node sends one more batch, after an experiment's first call.
- A cache's `on_flip` node with no name that is replaced before an experiment, within two minutes of its own start, can need `mark --gone`.
- The middleware reads each response's headers, and counts its bytes. It records a stream with no length up to 20 ms after its end.
