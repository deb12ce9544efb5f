# A cache's turnover

## The problem

A recipe [called LFU worse where it is better](bugs/recipe-calls-lfu-worse.md), since its times were too short for the cache. Users had no way to learn what would do.

## How long a flip takes

A turnover is the time in which a cache takes in as many new keys as it holds. These are the hit rates of Valkey 9.1 after a flip from LRU to LFU, in percent, at 8,000
lookups a second of Zipf keys. Each column ends at so many turnovers after the flip. Each row is one flip.

| Cache | Turnover | LRU | 1 | 1.5 | 2 | 3 | 4 | 5 | 6 | 8 | At the end |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 2 MB, a quarter of keys used once | 0.7 s | 50.5 | 51.9 | 52.0 | 53.9 | 56.4 | 57.2 | 59.3 | 58.7 | 60.5 | 62.3 |
| 12 MB, the same | 7.6 s | 57.0 | 55.7 | 56.1 | 57.8 | 59.3 | 61.1 | 61.1 | 61.8 | 63.1 | 64.5 |
| 6 MB, a long tail | 5.5 s | 73.7 | 72.6 | 72.8 | 74.3 | 75.3 | 76.5 | 76.5 | 76.1 | 76.7 | 77.4 |
| 8 MB, a flat curve | 17 s | 85.3 | 80.9 | 87.0 | 89.8 | 90.3 | 90.6 | 90.5 | 90.5 | 90.6 | 90.5 |

The manual had advised a washout of one turnover, and three of the four are still behind then. All have the right sign from two. From five, they have about two thirds of the gain or more.
So the washout must cover two, and the time to settle five. The advice is twice that. At the very least that passes, a verdict has the right sign and may understate the gain by a third.

## Where the rule stands

- **Only in `create --check`** would miss plain `create`, the API, an agent that starts later and traffic that falls at night.
- **The servers** refuse a file at `create`, `apply` and `edit`, from the turnover that each agent reports with its state. That needs no question to the agents, and so no wait.
- **The agent** counts the turnovers after each flip, and withholds its vouch past the washout until there are enough. We did not have it refuse treatment while the
  turnover is long: that would drop treatment's nights and keep control's. It still vouches within the washout, and stamps its lookups, so the harm watch sees them.

The fix cannot do without two fields. `CacheState.turnover` carries the measurement, and the check's JSON shows it. `GrantedRun.waits_us` tells the agent the file's two times.

The first measure took in the time before a cache's traffic began, so it overstated the turnover for ten seconds, and could refuse a sound file. It now starts at the first eviction.
And an idle cache whose operator had shrunk it once waited for ever. One that takes in no new keys now waits for nothing.

## The recipe as printed

Three Valkeys got the same 8,000 lookups a second. The agent flipped one, and the others stayed on LRU and on LFU. The times were set from the turnover, as the manual says.

| Cache | Turnover | Washout and `settles_within` | Caches that never flip | Switchback |
|---|---|---|---|---|
| 4 MB | 1.8 s | 18 s | 54.8% and 63.9%: +9.1 points | Better: +8.5, from +8.1 to +8.9 |
| 12 MB | 6.8 s | 68 s | 57.0% and 63.6%: +6.6 points | Better: +6.3, from +6.1 to +6.5 |

Both caches refused the old times of 3 s, at `create`, `create --check` and `apply`. With those times and an agent that started after `create`, the 12 MB cache had all of its kept time excluded, and the verdict was withheld with that cause.

## What a tester of the fix found

After a failover, the old primary never counted another turnover, and its cluster stayed excluded. So did a drained cache. And a larger `maxmemory` was never counted, since its turnover is far longer than control's.
Replicas and unused caches now wait for nothing, and a change of the limit alone waits for one turnover.

## What is left

Where the popular keys drift, LFU gains at first and loses after some hundred turnovers. A `settles_within` of ten then ships it. No count of turnovers can rule that out, so the manual calls such a run a trial, and advises long holds for a decision.

LFU goes on gaining slowly for many turnovers, so an interval can end a little below the truth. A cache behind `--apply` and `--read` shows no turnover. Keys that leave by `DEL` are not counted, so such a cache is asked for more time than it needs.
