# Fitting LRU against LFU into ten minutes

A cache of real size needs minutes to settle after a flip, and an interval needs about ten pairs of blocks. I guessed
that a small cache under heavy traffic would scale that down: 1,800 keys at up to 8,000 lookups a second, with a washout of 18 s.

It did not. All runs are on Valkey 9.1, on an overloaded machine, in points of hit rate:

| Run | Truth | Switchback |
|---|---|---|
| Keys never expire (commit db5a0c0), short | +13.64 | +11.22, from +9.71 to +12.72 |
| The same, full | +8.51 | +6.91, from +5.63 to +8.20 |
| Keys expire within 2 s, short | +3.81 | +4.40, from +1.82 to +6.98 |
| The same, with half the cache and half the routes | +9.06 | +10.45, from +7.62 to +13.29 |
| Keys expire within 12 s, full | +2.62 | +2.71, from +1.27 to +4.16 |

Without expiry, both estimates were about 18% low, and both intervals missed. A script that flipped a bare cache of 356 keys
beside fixed ones, with no Switchback in it, showed why: second by second after going to LFU, it trailed always-LFU by 5.2,
3.0, 2.2, 1.9, 1.8 and 1.6 points. With fixed popularity LFU goes on learning, so the gap closes ever more slowly. With
expiry within 12 s, the gap on 1,800 keys was 4.4 in the first second, and at most 0.5 from the fifteenth.

The settling check did not catch it. The full run said "better", with "no sign of carry-over after the washout", and added that
without long holds a slower carry-over is not ruled out. That is the case that holds are for, and ten minutes has no room for them.
So the example's fares expire, as real fares do, and its washout is at least as long. That makes it an easy case.

At first the example let the truth lie 5% outside the interval. That passed the biased full run, so the slack is gone.

## On a cluster, with no change to the app

The example has since become a Node service on a Valkey cluster, measured by scraping, with a rolling deploy and a failover. In two full runs the truth was inside the
interval for both hit rate and latency. The first named nothing as missing, since each old pod outlived its listing by 3 s, and excluded 65,360 of 4.8 million
measurements for the flips and the failover. Latency's agreement is weak evidence: its intervals were 13 and 6 ms wide, around an effect of 2.

With a washout of 10 s, a later run agreed with the truth (+5.81 for +5.80) and was withheld for carry-over: the effect still swung by 9% of itself after the
washout. With 16 s, two lifetimes of a fare, one run was flat and shipped, at +5.85 for +6.00. Its p90 went too, since its interval of ±25% could guard nothing.

## Did the longer washout hide a fault?

No. The old settings were run again, while the flipped copy's own counters were read every second with no Switchback between. The verdict was withheld again, at +6.11 for +5.88.

| Seconds after the flip | 0-2 | 2-4 | 4-6 | 6-8 | 8-10 | 10-12 | 12-14 | 14-16 | 16-18 | 18-20 |
|---|---|---|---|---|---|---|---|---|---|---|
| The effect by the service's own counters, in points | 3.98 | 7.34 | 6.40 | 5.19 | 5.67 | 6.69 | 6.23 | 5.58 | 6.03 | 6.07 |

The cache itself swings, with the period of a fare's life, and the second crest lies just after a washout of 10 s. Each block's sealed hit rate was within 0.22 points of the
service's own, whose window is up to a scrape apart. So the check was right. The p90's interval was -53% to +28%, from buckets that are each 25% wide, against a margin of 1%.
It could never have been decided, and it said so.

## Why the short run's test failed by chance

It demanded that the estimate lie within one interval's width of the truth, and CI found +5.09 points (+4.63 to +5.56) for a truth of +6.10.
So twelve short runs logged every answer of all three copies, at loads of 40 to 80 on 32 cores. Figures are in points of hit rate.

| Guess | What was measured |
|---|---|
| The product miscounts. | No. In all twelve, both effects were the weighted mean of the sealed pairs, to 14 places. In later runs each scrape's included rows equalled a run of the pod's own answers. |
| Rows of the other arm, around the killed primary | No. The estimate left that pair out in all twelve. |
| The washout is too short. | Not mainly. The estimate less the truth averaged +0.03, so there is no bias to speak of. |
| The truth is of other caches. | **Yes.** In the same windows, the flipped copy on LRU lay from 1.39 below the LRU copy to 0.63 above it. On LFU it lay 0.05 to 0.49 below the LFU copy. |
| Each server's hash seed | In part, perhaps. With one seed, that range on LRU was 0.8 wide in six runs, and 2.0 without. |

A copy keeps its level for the whole run, so more blocks do not average it away, and the interval rightly leaves it out. The miss had a standard deviation of 0.5.
The limit was itself random, from 0.96 upwards, and 0.93 in CI. So it was about two deviations on a quiet machine, where intervals are narrowest.
Latency's limit had the same fault: a pause of one copy that never flips moves the truth, and not the interval.

| Option | Outcome |
|---|---|
| A wider limit alone | It would pass an estimate that is wrong by half. |
| One hash seed | Redis lacks the setting, and a difference remains. |
| The flipped copy's own mean, with the old limit | It failed 1 of 5 runs with pauses, since it counted a pair that the estimate rightly left out. |
| Recount the effect from the flipped copy's own answers | Chosen. It holds to one part in a million, where the old limit was about a fifth of the effect. |

The test finds the searches behind every included row, demands that they ended in the kept window, and recomputes both effects from them. Only a pair with over a quarter of a block excluded may be left out.
The copies that never flip still show that the arms were really served. The hit effect must have their sign, and lie within 2.5 points, or five deviations, plus the interval's width.
That alone no longer notices carry-over of a fifth of the effect, which the old limit did in about half of runs. The full run and the calibration do.
