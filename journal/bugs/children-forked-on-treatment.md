# Two faults of children that are forked on treatment

**Found by** a model tester of the fixes to the SDK.

**How it showed.** Four workers idled over a flip and then crashed on their first request, and no death counted. And where `on_flip` returns a Future of the app's event loop, a pool's children never confirm control, so `halt` exits with 1 until the pool ends. 0.6.0 has neither fault, since its idle children keep treatment.

**Cause.** `Stream.note_use` takes away an idle child's excuse on the SDK's thread, which a quick crash outruns. And the app's loop does not run in a child.

**Fix.** The first use takes the excuse away itself, which costs that one request an `unlink`.

**The exit of 1 is true.** The child's copy of the setting stays on treatment, and 0.6.0 exited with 0 over it. Running the coroutine on a new loop in the child was tried, and undone. A model tester showed that it then wrote on a connection that it shared with its parent,
whose next `GET` got the wrong reply.

Excusing such a child would let `halt` succeed over a pool that reads the setting. Running its copy of the loop would run the parent's requests twice. A callback that waits
for one of the parent's threads cannot finish in a child either. That child really is on treatment, so `halt` names it.

Only the app knows whether its pool reads the setting, and it can say so: its `on_flip` returns at once in a child. The manual now gives that line. Giving the callback's thread
a table of descriptors without the inherited sockets was considered too. Whatever the callback then opened would be unknown to the app's other threads.

**Tests.** `test_an_idle_child_s_excuse_ends_before_its_first_request_can_crash_it` and `test_a_child_whose_on_flip_waits_for_its_parent_s_loop_is_on_treatment_and_says_so`,
which reads the setting in the child. It replaces an expected failure that asked for the coroutine to run on another loop.
