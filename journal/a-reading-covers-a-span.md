# A reading covers the time since the last

Model testers showed that the system dated evidence by its arrival, with constants that fit the SDK's batches of ten seconds. The watch
called 45 s a silence, the analysis put a death within 10.5 s of the last sign of life, and a backlog passed `--samples-within` at once.
The sources' contract sampled every 10 s, so it saw none of that. It now draws intervals from 1 to 60 s, phases, cuts and series that
come and go, through the real ledger and the real watch (`tests/contracts/sources/test_drawn.py`). It draws no pauses yet.

## Silence

A source's state has two new fields. `lag_us` says how far behind its watermark may be, so that `status` calls no healthy wait urgent.
`due_us` says how far apart its readings may be. The watch cannot do without it, since a source that has
given one reading has shown no pace, and only the agent knows that it is holding scrapes back for a series.

| Option | Why not |
|---|---|
| Count the watch's seconds only when a reading comes. | It is exact for one source. But a small source that is read each second would release the seconds of a large one that is read each minute. |
| Always allow a central store its `--samples-within`. | Every hang would take two minutes longer to show. The agent tells how long it is really holding back. |
| Learn the pace from the bursts. | The false suspensions came in the first minutes, before anything is learned. |

The 45 s stay as the least that the watch waits, which is what apps need. A first reading that may cover a long time is only a first
guess at the usual traffic. A young Prometheus gives up to two minutes at once, which would be learned as several times the true rate.

A load that ends in order is excused only if nothing at all is left in the cluster. An agent that stays may have applied a setting under
which no app can start, and that looks the same.

## A backlog

The store's bound is now kept by the clock too (`agent/central/arrivals.py`). Waiting at each step of a catch-up would take half as long
again as the outage, so the reader first asks for the present, and all steps share one wait.

## Series that expire

Our first fix counted a returning series from 0 once one of its name had come back lower. The existing test against a true count refuted
that in 7 of 180 cases: a series that is hidden while it falls then brings its whole past. So nothing is inferred. The second return
refuses the ratio, and says what to export. The first is only named, or one flaky page would end a sound run.

## Deaths across a flip

The check of deaths already tried each dating, so a source's death now only reaches as far as its next reading. We did not add a dating
that gives every doubtful death to treatment. Where blocks are short, or each flip restarts the app, it would withhold harmless changes.
What that leaves open is in the README's known issues.
