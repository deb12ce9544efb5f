# A fork's waiting thread deadlocked an app that patched for gevent

**Found by** a whole test run. The worker was still there, so we read its stack. 150 more runs of that test passed.

**How it showed.** A preloaded worker patched for gevent, and hung for good in its first `time.sleep`.

**Cause.** Each fork of a process with `on_flip` has a real thread that waits for series. It called `time.sleep`, which was gevent's by then, and so made a hub of its own.
A first hub imports modules. If the app's thread meets that import's lock while it makes its own hub, gevent's lock yields by making a hub again, and waits for itself.

**Fix.** That thread waits on a real lock, so a fork that only waits makes no hub. One that begins to follow still makes one, for its sockets and its callback.
So the SDK imports `pprint` beforehand, which is all that a first hub imports. Another release of gevent may import more, and a test would then say so.

**Test.** `test_a_fork_that_only_waits_makes_no_hub_of_gevent_beside_the_apps` and `test_a_first_hub_of_gevent_has_nothing_left_to_import`, in `tests/relay/test_serving.py`. The test that failed is unchanged.
