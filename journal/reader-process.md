# The reader: analysis in a process of its own

## The problem

After [the last change](busy-neighbours.md), one read in ten of a quiet experiment took over 2 s beside busy ones, and the worst 8 s. Following seals, the
harm watch, every analysis and the pages shared one interpreter with the heartbeat, halts and the disk.

A profile of that process under `benchmarks/quiet_reads.py` bore it out. Of the time that the interpreter was held, taking in seals had 43% and threads, mostly
analyses, 21%. It showed a second cause too. `results` also asks every owner what holds the experiment up, and these owners were nearly full. Each question
opened a new connection, which takes a busy owner several of its long turns, and might wait 1.5 s. Answering took up to 19% of an owner's time.

The least that a read can take is about 0.33 s: 0.22 for the command's start, 0.05 for some 500 links, and 0.02 to 0.05 for the analysis.

## Options

| Option | Outcome |
|---|---|
| Send only the analyses to a pool of processes | Not built. Taking in was the larger part, and would have stayed beside the heartbeat. |
| Two readers, for quiet and for busy experiments | Not built. The kernel would keep them apart, but each holds 80 MB, and `status` and the harm watch need both kinds. |
| One reader, with a typed call for each read | Not built. It needs about fourteen kinds of question, and the pages would be made in the main process or rewritten. |
| **One reader, with requests passed through as they came** | Chosen. The handlers moved unchanged. |

The main process keeps what must work when all else fails: halts, `status`, `/metrics` and webhooks. It asks the reader three things about an experiment, and
says so in `status` if there is no answer. The reader's pages get their look at the install from the main process, so the two cannot disagree. An import
contract keeps scipy and the templates out of the main process and the owners.

The reader starts once its server has a quorum, and runs below the owners. A server is ready without it, and a read waits for it. It keeps nothing that cannot
be read again. So one that ends is started again, and one that is paused is killed after a second or two, since nobody else would watch for harm meanwhile.

At first only a heartbeat looked for a paused reader. But with one server, the reader may be paused in its turn at SQLite, and the heartbeat then waits for it.
Once, `halt` timed out for that, after 15 s. The server now also looks each second while its heartbeat is overdue. With that moment forced, `halt` took 2.6 to 4.5 s in four runs.
A longer timeout for `halt` would have left every other commit waiting.

## What it gave

Three runs of each by turns, of 100 s, on an idle 32-core machine, with each server held to two cores. Two more installs ran on other cores during the new
code's runs, for the next table. Times are in seconds, for the whole command.

| | Before (01c1007) | With a reader (c2a20d4) |
|---|---|---|
| Own clusters: median; worst of each run | 0.38 to 0.53; 1.05, 0.74, 0.64 | 0.32 to 0.38; 0.83, 0.66, 0.62 |
| The busy clusters: median; worst of each run | 0.44 to 0.54; 1.69, 1.54, 1.07 | 0.41 to 0.44; 1.06, 0.95, 0.76 |
| The same, never read before: worst of each run | 0.68, 0.68, 0.96 | 0.43, 0.94, 0.56 |
| The longest that a main process kept a caller waiting | 0.21, 0.21, 0.16 | 0.07, 0.05, 0.04 |
| The worst read of an experiment of 87 metrics | 3.9, 7.1, 3.4 | 3.7, 3.4, 3.6 |
| The smallest server, in MB with etcd (PSS) | 343 to 371 | 373 to 403 |

**The old code met the goal here too.** Its 8 s came from three loads that shared all cores. So the gain is margin, and that a heartbeat or a halt no longer
waits for an analysis, however large.

Each change was then taken out by itself. The figures are for the quiet experiment on the busy clusters, whose 90th percentile was 0.57 to 0.65 s with all of them.

| Change | Without it | Kept |
|---|---|---|
| Links that the kernel has in memory are read on the event loop, with no thread and no timer | 0.91 and 1.04. The wide experiments' worst read took 7 to 10 s. | Yes |
| Reads share an owner's report for a second | 0.62, which is no worse. But in one profile each, reports took 19% of an owner without it and 10% with it. | Yes |
| The gap between stretches of taking in goes on while chains are followed (c2a20d4) | 0.58 and 0.52 | No |
| Python switches threads every 0.2 ms (d1ab326) | 0.52 | No |

With both of those gone, one run on a machine at a load of 55 had a worst quiet read of 1.5 s.

Four more were not measured by themselves:

- Calls to owners keep their connections.
- What `results` shows beside the verdict is waited for 0.75 s at most, and the command says if some is lacking.
- The publisher looks every 2 s, where it began at 10 s. A read walks every link since the last summary, so the first ones were the longest.
- A user's read gets as many turns of taking in as all other work together. At fiftyfold, `status` had made one `blocks` wait 9 s for nine other experiments.

## Wrong guesses

- **That the interpreter's 5 ms turns would ruin a shared reader.** By arithmetic, a thousand links with three releases each should wait for seconds. It has now failed to
  show twice. We think that an analysis lets go of the interpreter every few calls to numpy, so nobody waits for a whole turn.
- **That a shared machine would do for tuning.** With other work on the servers' cores, runs of the same code differed fivefold, and we built the longer gap for that noise.

## What is left

- A reader that is starved still couples experiments on the same clusters. With a fifth of a core it could not keep up with the busy ones, their chains grew, and
  quiet reads took up to 5 s. On a machine with three times as much work as cores, some took 8 s or failed. In those runs a
  main process also went silent for seconds, with the old code as with the new. We take that for starvation, and did not prove it.
- Large analyses take turns, so a large quiet experiment waits for those of busy ones. So does a small one if four other small ones are being analyzed.
- A wide experiment's panel grows with its blocks, by 27 MB a minute in this benchmark. A reader that runs out of memory no longer takes its server with it, but
  the harm watch must then learn the usual levels again, as on a server that takes over.
- The harm watch stays with the senior server, so a reader that could not start there left nobody watching. A server that has had no steady reader for 30 s now says so
  in its heartbeat, and any other becomes senior to it. Fleet time and the announcements move too, which saves a second election. Nobody watches for those 30 s.
  To move at once would make every restart of a reader two takeovers.
