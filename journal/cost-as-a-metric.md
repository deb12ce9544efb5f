# A gauge over a counter

## Problem

"Does it save money?" needs replica-seconds for each request. Replicas come from one exporter, and requests from every pod, but a ratio's rows
were made within one source.

## Options

Each side is now a metric of its own, and the analysis divides their sums. The question was how to make both cover the same time.

| The count is | Result |
|---|---|
| Whole intervals, as for other ratios | They miss about one interval of each kept window, which the gauge covers. Cost would read 1.7% high with 15 s scrapes and 15 minutes kept, by arithmetic. |
| Spread evenly, across flips too | The same time, but the next arm's traffic leaks in. |
| **Spread evenly, with a block's end at the pace of its last whole interval** | Exact for steady traffic, in a test whose rate changes fourfold at each flip |

If a process counts nothing in the interval that crosses a flip, its end of the block counts as 0. That reads slightly high for very quiet
processes, in both arms.

The harm watch ignores such a metric, since its two sides arrive at different times.

## What failed

With a real target, two healthy runs of two were withheld for contamination. A target is unconfirmed for about 2 ms before each flip, and
with a gauge the ledger lengthened that by a whole interval, back into the kept window. Now a doubt that lies wholly in the guard window is
not lengthened backwards, just as one in the washout was not. Old logs replay by the old rule.

That let a sample from the guard window, perhaps of the next arm, fill half an interval of kept ticks, as an independent check showed. Now such a
sample fills only ticks of the guard window.

## Tests changed

`test_a_bad_mapping_is_refused_with_its_cause` still refuses `gauge = "mean"` with `per`, now with the advice to write `"sum"`.
