# A census spoke for a reading that was newer than it

**Found by** repeated runs of the agent's tests on a very busy machine.

**How it showed.** `test_workers_that_were_forked_together_are_both_counted_once_they_differ` counted 40 of 100, once. The second worker's first increase was missing.

**Cause,** from reading and by forcing the order. A census settled every target that awaited one as it ended. A worker that was read during it, just after the two had begun to differ,
was thus still taken for the other's second name. That reading was set aside, and became its baseline.

**Fix.** A census settles only the targets that were waiting as it began. The others have the next.

**Test.** `test_a_worker_that_is_read_during_another_s_duplicate_probe_has_its_own`.
