# A histogram's sum was believed though its buckets ruled it out

**Found by** a model tester of the connectors.

**How it showed.** Disk waits moved from the bucket of 5–10 ms to that of 50–100 ms, all were stored as 0, and the guardrail cleared. The exporter wrote
a sum of 0. The stock Python client did the same after one observation of 1.8e19 had frozen its float.

**Cause.** Rows were moved to fit the sum, however far from their buckets.

**Fix.** Each series' increase is compared with its own buckets. If they are off by over a tenth of the source's sum in all, the source's values in that interval are invalid and named.
The tenth is for clients that read the sum a moment after the buckets. An increase of under ten observations is judged if its sum stood still, or once ten have come that way and the source's signed errors add up to a tenth of all its sums.
A sum that is merely early or late cancels there. Among a source's first nine such values the errors must add up to half. A tenth was tried there too, and made 21 of a healthy cache's 63 values invalid.
The half was simulated at its worst: one series, one lognormal value a reading, octave buckets, and a sum that is always one value behind. In 2,000 sources it made 0.08 values
of each invalid at a sigma of 0.3, and 1.2 at a sigma of 1, once in the source's life. That is the price of not believing nine wrong ones.
The first fix judged each series alone, and a model tester found that redis_exporter's own `INFO` call, whose sum is one call behind, then made a healthy cache invalid.
The lowest bucket has no floor, since a histogram may observe negative values, unless the sum has not moved at all.

**Test.** `tests/agent/series/test_histograms.py`.

**Cost,** with that of reading every `up`. A page of 500 histograms, 500 counters and 10,000 other lines took 55.9, 62.9 and 54.1 ms of CPU to parse and meter before, and
63.3, 57.5 and 58.0 ms after, in alternate runs on a busy machine.

**A torn reading was then taken for one.** On a busy machine the Kubernetes example was withheld five times in five, with 1 to 9% of its latencies said to be of a renamed series.
Python's client reads its 360 buckets one by one, and then its sum, so a value that comes meanwhile is in this reading's sum and the next one's buckets. In a logged run,
34 of 601 readings were off in that way. Three had ten values or more and were over a tenth off, and a p99 bears the loss of 0.25%.
Now a series' sum may run up to ten values ahead while its source is not off in all, and only that lead excuses a shortfall. So a frozen sum is still refused at once, and one that
turns too high is believed for ten values' worth. In three more runs, 127 of 1,819 readings were torn, and none was invalid.
Holding a torn increase back for one reading was rejected, since its rows would part from those of the request's other metrics. A sum that runs behind, in readings of ten or more, is still invalid.
