# Experiments are dealt to readers

## Problem

The senior server's reader worked out every verdict, and any other reader built the panel of whatever it was asked about. A reader kept
256 MB of panels beside the one in use, and the state of 32 experiments. So with 100 large ones, nearly every verdict would begin from nothing.

## Choice

The assigner lists the servers whose readers work, and a rendezvous hash of an experiment's name picks one. Reads that need a panel go there, and so do the
announcer's calls for a verdict. The deal affects only speed: each reader looks at the shards' heads after a read arrives, so any gives the current answer.
An assigner of 0.5.0 lists no readers, so each server then reads for itself. No experiment is dealt to a server of 0.5.0.

These options were weighed, and not built:

| Option | Why not |
|---|---|
| Start locally too after a fixed wait | A first analysis is slow, so every panel would end up on every server. Instead, a waiting server checks that the other's reader still answers and has a quorum. |
| Deal by load | A death would move others' experiments, or the deal would need stored state. The hash's price: the busiest of 24 readers has 8 of 100, where 4.2 is the mean. |
| Give the last answer while the next is worked out | It would meet 2 s, and break the promise that a read sees every seal committed before it. [Built later](#earlier-results-stand-in), for callers who ask for it. |

## The watch and the announcer

Both follow the same deal, unless the time keeper is of 0.5.0. We first kept them on one server, since a look at 100 experiments takes only 0.27 s. But that reader also
summarizes every seal, and its death moved every experiment's watch. The busiest of 24 now takes 0.08 s. What it needed, and what it costs:

| Need | Choice |
|---|---|
| An owner withholds treatment that nobody watches. | It times each experiment's watch apart. |
| A new experiment needs its clusters' last hour. | The time keeper's reader still looks at every shard, and is asked once. For every reader to look always would take 576 calls a look on 24 servers, even for one experiment. |
| Neighbours read each other's suspensions. | They see them a look late. The 30 experiments of `test_culprit.py` pass so, on five servers. With no quorum, no watch halts beside another's experiments. |
| With no quorum, nobody can deal again. | Each server leaves those that do not answer out of the hash. |

An owner is now asked once a look by each reader that has an experiment, and by the time keeper's. We have not timed that at full size.

## Figures

All are single runs on a machine with two to five times as much work as cores, unless a row says otherwise. None has been repeated on a quiet one.

`benchmarks.readers` has 100 experiments of 400 clusters and 1,008 blocks. The busiest of 24 readers has 8, and each is read once a second through a pair of 20-minute blocks.

| | All fresh after a pair's first block; its second | Reads over 2 s | p99 |
|---|---|---|---|
| Any new seal outdates an answer | 18.2 s; 17.8 s | 1.0% | About 2 s |
| Only a whole pair does, at over three times as much work as cores | 2.7 s; 41.5 s | 1.21% | 12 s |
| And a read leaves as soon as its own analysis ends, at twice as much | 2.7 s; 27.3 s | 0.69% | 0.21 s |

The machine's load differs between the rows, so only the first block's figure is a clean gain. We expected the second row to halve the share. But each read that had waited queued again
behind the other experiments, and held the turn while it looked at the heads. Real seals trickle in over 20 s, so the old rule also analyzed many times for one block.

Reads still wait while their pair is analyzed, at 2 to 3.5 s for each experiment. So 2 s at p99 is missed with blocks of ten minutes, or with hands half as large again.
The reader's peak was 6.1 GB. One server summarized the 40,000 seals of a block in 19 to 36 s. An announcement can take 15 s more than its verdict.

| Change | Before | After |
|---|---|---|
| One call for all of `status`'s questions, with remembered exclusions (not timed apart), beside 1,000 finished experiments | 2.6 s, 1.68 CPU-s on servers | 0.94 s, 0.34 CPU-s |
| The same, for the page of experiments | 2.9 s | 0.82 s |
| Tables laid out by column, for 100,000 rows, three times in turn | 1.18 to 1.24 CPU-s | 0.66 to 0.69 CPU-s |
| Listed blocks are not tracked by the collector: decoding one | 11 µs | 7 µs |

One run on real blocks showed no gain from the columns, at 18 µs a row both times. `blocks` stays slow: the server spends 28 to 52 µs on each,
in decoding its line and building its answer.

## Earlier results stand in

Reads waited up to 27 s after a pair, and 7 to 9 s with 87 metrics. No speed-up of the analysis gets every size under 2 s, so `results` now takes the last answer after half a second, with its age.

| Question | Choice | Why |
|---|---|---|
| Who gets one? | Only a caller who names a patience. The command does, but not with `--wait` or `--exit-code`. | Programs that read the API keep the old promise, and a job that ships never sees an old answer. |
| Which may stand in? | Never `better` or `no_difference`, and none from before an edit, halt, pause or suspension | An old "Ship it" could hide a pair that has just shown harm. An old `undecided` costs half a minute. |
| What is its age? | The time since it was last known to be current | The time since the missing pair ended would be shorter, but says nothing of late data. |
| How many analyses wait? | One for all such callers | Each read used to queue its own, which never drains while seals keep coming. |

In `benchmarks.readers`, 0.7% of reads took over 2 s, for up to 27 s. Now none does, and the worst is 0.6 s. With 87 metrics the slowest command went from 6.5 to 9.0 s to between 2.1 and 3.4 s, on other machines.
In that rig six commands share two cores with the nodes, and a quiet experiment's is no faster. We did not profile what is left.

## An independent check

No test was removed. Kept panels gave the bytes of fresh ones after edits, halts, set-asides, suspensions, late rows, gaps, summaries made anew and heads
put back (`test_kept_panels.py`). Three real servers were read without pause through a rolling upgrade from 0.5.0, a killed and a paused reader, and a dealt
server that lost its quorum or was cut off. No answer went back in seals or reached another team, and the other servers failed no read. It found these:

| Fault | Fix |
|---|---|
| A forwarding server looked in the body for "catching up". A browser's page is compressed, so every server began its own copy of a slow analysis. | A header says it. |
| A verdict's basis left out where a suspension holds and whether the harm ended, so `status` could keep an old headline. | The basis has a digest of all that a verdict takes from suspensions. |
| Summaries came to charge a relay's lost clients as one under the same format, and the pinned seals could not show it. | The format is 5.10, and the pin has seals of format 5. |
| `check_names` excuses `switchback_agent_store_read`, and no test scraped it. | The central agent's test does. |

## An independent check of the dealt watch

Three real servers had two experiments each, and all six began to break a limit as the fault began. Each suspension reached the webhook once.

| Fault | Treatment was withdrawn within |
|---|---|
| One server paused, or cut off from the others | 22 s |
| Two servers paused | 30 s |
| No quorum, and one server's reader killed again and again | 30 s |
| One server's reader paused again and again, or killed so in screens of three candidates | 49 s |
| A rolling upgrade from 0.5.0, in which the harms began 28 s apart | 46 s |

Where several shared a harm, its return ran for up to 67 s, since they take turns.

Of the changed tests, the largest grant has the same margin for each experiment as before. The hand-over in `test_sight.py` now starts a new watch, which needs one look more.
It was given 25 s for that, and now has 5.
