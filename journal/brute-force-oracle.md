# A launch by brute force

**Problem.** An hourly job made a change that is 5% slower ship as 17% faster, and the calibration had not seen it. Its traffic is smooth, and its truth covers only the kept window.
A truth that shares the analysis's weights cannot show that they are wrong.

**Decision.** `verification/calibration/oracle.py` draws every request once, and asks the world what it would record under each arm. The truth is the plain mean, ratio or quantile of all requests,
on control and after a launch. The same requests are sealed, and the real analysis judges them. A run of two weeks takes about a second, so it serves tests and the calibration alike.
We did not extend the older worlds, which draw each slice's sum directly, since they have no single requests to count.

**What it shows.** `any-traffic/` draws worlds at random. These are from 100 runs each, with one look after 14 days, before any change to the estimator.

| | Mean | p99 | Ratio | Goal |
|---|---|---|---|---|
| A loss ships | 0% | 0% | 0% | At most 10% |
| A gain is convicted | 0% | 1.6% | **2.4%** | At most 2% |
| A gain is withheld | **8.4%** | 3.2% | 2.4% | At most 5% |
| The interval holds the truth | 94% | **77%** | **83%** | 94% |

[One quantity](one-quantity.md) mended that. The drawn worlds have since gained slow noise, a cost of each flip, a neighbour and daily looks.

**Not built.** The drawn worlds have no suspensions or screens, and are never read as files. The oracle can seal a screen's first step. It makes no series, so it cannot show a gauge.
