# A server that had only stalled took a paused one's time

**Found by** a model tester of the fix for leaping clocks, before it was released.

**How it showed.** All three servers stalled for 4 s, and one's clocks missed that. Another went back by 4 s for 70 ms, until the third answered.

**Cause.** A server that may have leapt gives way in a tie. It took the vote for tied before the third server had answered.

**Fix.** It gives way only once every server that is not dead has voted. With the third dead, a leap of one and such a double fault send the same readings, and the single fault is assumed.

**Test.** `test_servers_that_only_stalled_take_no_time_from_one_whose_clocks_stood_still_meanwhile`.
