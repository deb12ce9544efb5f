# A stray value and an early restart can delay a suspension (open)

**Found by** a model fixer of the harm watch.

**How it showed.** `test_no_limit_stray_value_or_restart_turns_a_suspension_into_none` fails on 4 of 3,000 fresh seeds: 5001139, 5001277, 5001740 and 5002979.

**Cause, fix and test.** It is not traced, and those seeds are not in the suite.
