# A paused parent kept its idle children on treatment

**Found by** a model tester of the core.

**How it showed.** A cache forked a worker on treatment, and only the parent got SIGSTOP. The worker served treatment after the halt, the lease and a halt file. `halt` did exit with 1.

**Cause.** An idle child began to follow the schedule only when its parent told of a change, or ended. A paused parent does neither.

**Fix.** The parent beats twice a second, in the memory that it shares with its children. A child that sees no beat in 30 of its own looks, about 3 s, starts its own stream.
It counts looks and not time, so a machine that stands still as a whole starts no streams.

**Cost.** Two wake-ups a second in a parent with `on_flip` that has forked. A halt that comes in the first 3 s of the pause reaches such a child only after them.

**Test.** `test_a_worker_follows_while_its_parent_is_paused` in `tests/node/test_cache_children.py`.
