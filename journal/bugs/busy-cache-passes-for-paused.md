# A busy cache passes for paused, so the helpers that it kills are deaths (open)

**Found by** a model tester of the fixes.

**How it showed.** A cache forked an idle helper in every block, and killed it 5 s later. Under treatment it held the GIL meanwhile. That gave 8 deaths against 0, and the run was withheld.

**Cause.** [The parent's beat](paused-parent-keeps-its-children-on-treatment.md) needs the GIL. After 3 s without one the helper starts a stream, and a stream that is killed is a death.

**Why it is open.** No fix was built. A parent that holds the GIL cannot tell its children of a halt either, so they must follow by themselves. The old bug left treatment running, and this one only withholds.

**Test.** `test_a_parent_that_is_too_busy_to_beat_is_not_taken_for_paused` is expected to fail.
