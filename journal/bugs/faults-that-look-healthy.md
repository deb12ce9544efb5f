# Seven cases in existing metrics have the same bytes as their opposites

## Found by

The project's own manual, which admitted them. The spike is from the scripts of an earlier model tester.

## How it showed

Five are miscounted or unnamed in
silence. The spike is named `uncertain` and not counted, and the slowly replaced target is named `uncertain` and not dead.

## Cause

In each, two histories send the agent the same bytes at the same times. Any rule gives both one answer, so it is wrong
for one of them.

| The bytes | One history | The other |
|---|---|---|
| A page with no start time grows by 200 a scrape, and once by 5,000. | A burst | From then on an older process answers, which is 4,800 ahead. |
| The same, but once by 500. | A busy interval | From then on a process answers that is 300 ahead. |
| A first export has 500 since the SDK's start, and no more follows. | A new process served 500. | It observes a counter that already stood at 500. |
| Through a Collector, `errors` has a delta in one export and none in the next. | No more errors | The Collector dropped them. |
| After 16 exports on time, one comes early, and the connection closes. | A shutdown | A `force_flush`, and then a crash |
| Two addresses give one counter, each a little above the other's last. | Two servers behind a round robin | One server with two names |
| A target stops answering and leaves its list. Two minutes later another is listed. | Scaling in, and then out | A crash, and a slow replacement |

## What was tried

For six of them the rule was turned round, and the meter's tests were run.

- Counting any lone spike passes its test. But 13 modelled runs of workers that share an address then invent traffic, and so
  does the swap to an older process. A named gap is the lesser harm.
- Refusing a lone leap at twice the pace catches the swap. It drops the real spike of
  `test_real_traffic_is_all_counted_in_its_own_block`. A process that is 100 ahead would still pass, so only refusing
  every page with no start time is safe, and that is every page of the Python client's multiprocess mode.
- Trusting no first value catches the small past. It drops the first traffic of each new process that then goes quiet,
  in six tests of healthy runs, and names the quiet deltas of a seventh.
- Naming every gap in a relayed series' deltas names healthy idle time, and still misses a series that does not return.
  To catch that, every export without an error would be named, which is nearly all of a healthy run.
- Believing no goodbye catches the crash. It names every orderly shutdown, so each deploy and each scaling in is a loss.
  What the crash loses is only what was served after its flush, but the verdict sees no death.
- Pairing a departure with any arrival in the same hour and block catches the slow replacement, and broke none of those
  tests. It was rejected because an autoscaler's ordinary day then reads as deaths, and the verdict refuses an arm under
  which nodes mostly die. An arm that needs fewer replicas would be refused for its gain.

For the two addresses nothing was run. A round robin gives healthy servers exactly these counts, so taking them for one
would drop half of such a fleet, and naming them would name all of its time.

## Fix

None is possible from these bytes. The manual says what makes most of them distinct, such as a start time or cumulative
points.

## Test

`tests/agent/series/test_contract.py`. All but the spike are expected failures that demand the truth. The healthy history with the same bytes passes, there or in
`test_first_values.py` and `test_increases.py`, so no rule can pass both.
