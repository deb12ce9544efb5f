# What the watch does where it cannot judge

The harm watch took "no evidence" for "no harm" in four places: [restarts](bugs/watch-keeps-restarting.md), [values of `None`](bugs/values-of-none-blinded-the-watch.md),
[a first block with nothing usual](bugs/nothing-usual-in-the-first-block.md), and [harm that outlasts six hours](bugs/six-hours-gave-harm-its-treatment-back.md). Each now keeps treatment off and says why. None of them can halt,
since not seeing is no proof. At the same time it began to [measure lumps](bugs/lumps-suspended-sound-runs.md). This page has what they cost together.

## Sound runs

These are whole runs of 14 days from `halting/`, on seeds from 2,000,000, taken as the changes went in. They have no squares, so the rule on lumps has only its own page's figures.

| World | Runs | Halted | Time suspended |
|---|---|---|---|
| One incident, on one cluster or four; with nodes that start with the experiment | 23; 7 | 0 | 0.02%; 0.02% |
| Daily incidents; with a limit; with a slow warm-up | 7; 25; 4 | 0 | 3.2%; 2.5%; 2.6% |
| Errors at every flip; a restart at every flip | 27; 20 | 0 | 0.6%; 0.3% |
| Blips; flapping; a restless day; a job every three hours | 5; 6; 4; 5 | 0 | 0.9%; 0.6%; 2.6%; 0.9% |
| Wild noise; errors that hover at the limit | 5; 5 | 0 | 18%; 23% |
| Latency that follows server metrics from the Numenta Anomaly Benchmark | 5 | 0 | 8.4% |

None of 148 is too few to show a rate under 1% by itself: it bounds it at 2%. Six runs from the worlds with most suspensions were repeated on the watch as it was. Three gave the same share, two
were within 0.4 points, and one recorded series went from 10.6% to 11.6%.

Seven harmful worlds were halted in all of 20 runs each, within 39 minutes of harm. They include both takeovers, and a threefold slowdown on nodes that start with the experiment.

## The owners

A shard's running totals of three metrics took 46, 46 and 41 microseconds, against 24, 28 and 25, timed by turns. They are taken every 2.5 s, and whenever the fold is drained. There are twice as many to send. The loop over rows is unchanged.
