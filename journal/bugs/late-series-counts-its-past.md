# Under `counter = "added"`, a late series counts its past

**Found by** a model tester of the promises.

**How it showed.** A series appeared with 500,000 errors that a process had loaded. They counted as half a second of one block, and nothing was named.

**Cause.** `counters.begins_at_zero` took the file's word for every first value.

**Fix.** A first value that rests on absence alone must be borne out by its metric's pace, in its own interval or the next. Otherwise it is a baseline, and is
named with its size. It waits in `spikes.py`, with an anonymous source's leaps and by their two bounds. A source that gives its start and its series' starts is never judged by size.

| Option | Outcome |
|---|---|
| A limit on size, as in 0.5.0 | It drops a new pod's first traffic, and an interval in which every request fails. |
| Count it, and name it | The past would still be in the mean. |
| Name every such value | A healthy fleet would be named for each new route and pod. |
| Wait one reading | Chosen. Traffic goes on, and errors take the place of other requests, so both count. |

**What failed.** The first version judged numerators too. A model tester showed that each tenant's first spill of 5 MB was then dropped, and a limit went blind. Only counts of
measurements have a pace to go by.

**The cost.** A true burst that stands alone, in a series that was never exported as 0, is named and not counted. A block can wait for one more reading.

**Still open.** A past of up to 1,000, or ten intervals' traffic, or one in a series that dates itself as new or is only a numerator, has the bytes of real events. It counts on the word `added`.
No rule can do better: `test_one_large_amount_in_a_new_series_counts` sends the very pages of the test below, as a tenant's first spill of 5 MB. To name one is to name the other, and with it every first error of a healthy fleet
(`test_a_past_in_a_numerator_alone_is_not_counted_in_silence`, an expected failure).

**Test.** `test_a_late_series_of_an_added_counter_brings_no_past`, and the three after it. The random blocks of `test_increases.py` have their pasts of 50,000 again.
Three tests that wanted a lone, undated value to count now give it traffic that goes on, or expect it named.
