# Two workers that started in one microsecond passed for one

**Found by** CI, where `test_workers_with_one_resource_and_starts_of_their_own_are_counted_exactly` counted 20 of 200 values.

**How it showed.** A healthy source was named `uncertain`, as having several writers, and nothing after its first export counted.
With ids of their own, the second worker's first value was taken for inherited.

**Cause.** The start of a series says whose a point is, and the agent cut it to microseconds. That looked safe, since the starts of two forked workers
were 9 ms apart in the median. But they sometimes run in step: on a busy machine, 4 of 907 pairs began in one microsecond, the closest 17 ns apart.
With the stock SDK's clock set that way, the test failed with the same log.

**Fix.** Wherever a start tells writers apart, it has all its nanoseconds (`Point.start_ns`). Times stay in microseconds. Starts that are equal to the nanosecond
have the bytes of a fork, and are still named.

**Test.** `test_writers_whose_starts_are_in_one_microsecond_are_counted_exactly`, and the two after it. The test that found it is unchanged.
