# Workers never flipped again once their parent had run another program

**Found by** a model tester of the core.

**How it showed.** A master with `on_flip` forked a worker, and reloaded itself by `exec`. As a cache, the worker served control for all 408 rows that counted as treatment. Born on treatment, it stayed there after `halt` had exited with 0.

**Cause.** A child waited for its parent to flip, or for its pid to end. `exec` does neither.

**Fix.** The parent holds a pipe that closes on `exec`, however that is called. It costs two descriptors in a parent with `on_flip` that has forked, and one in each child.
A child that closes all its descriptors starts its stream at once.

**Test.** `test_a_worker_follows_once_its_parent_runs_another_program`.
