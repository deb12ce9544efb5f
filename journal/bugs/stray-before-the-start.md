# One stray value before the start hid harm in the first block

**Found by** a property test of the harm watch. It is fixed unless the stray happens to match the harm.

**How it showed.** Nodes had run for a minute, in which one latency was 10^8 ms. Fifty times the usual latency then ran for the whole first block.

**Cause.** An odd minute is found by comparing it with others. A lone one became what is usual, and only control's first block corrected that.

**Fix.** A value that doubles a mean is over half of its total, and so is its minute. Where one minute has that much, and treatment is twice as good as the level, only control
can tell a stray from a gain. So it gets the [two minutes](nothing-usual-in-the-first-block.md) that it has where nothing is usual.

**Cost.** A treatment that really is twice as good shows that suspension too, and can lose its first pair, if it runs first and its nodes are under three minutes old.

**What is left.** A stray that puts the minute's mean within a factor of two of the harm gives the totals of a service that was always that slow. Only squares in the
stored minutes could tell them apart, which would change the log's format.

**Tests.** `test_harm_in_the_first_block_is_suspended_though_the_only_minute_before_has_an_outlier` and the three after it, in `tests/halting/test_cannot_judge.py`.
The first of those three is expected to fail.
