# An absurd `first_block` killed a scan

**Found by** a model tester of the API.

**How it showed.** `first_block=999999999999999` on the audit or export route ended with an `IndexError` in the scan's process.

**Cause.** That block's start lay beyond the largest time that a stretch of the log can have, so there was no stretch.

**Fix.** A span is cut to the experiment's blocks, so it gets the answer that any span past the end gets.

**Test.** `test_a_span_far_outside_the_experiment_is_scanned_like_any_other`.
