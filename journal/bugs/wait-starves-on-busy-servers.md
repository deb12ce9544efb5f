# `wait` timed out on servers that were starved of CPU (open)

**Found by** a model tester's script for `remove`, whose set-up failed twice on a busy machine.

**How it showed.** `wait` stayed at "Waiting for the servers to check that they have all that the logs name". We reproduced that once, with nine servers on one core
beside eight busy loops. In 200 s, six walks ended, each after 21 to 32 s and with nothing lost. On four cores, a walk took under 2 s, and `wait` passed.

**Cause.** A server forgets its answer whenever a peer comes or goes in its own view, which one inventory that takes 3 s is enough for. `wait` needs every server's
answer at one moment, and starved servers forgot theirs faster than a walk ended. It gave no wrong answer.

**Fix.** None yet, and none was built. `wait` could walk the logs itself, as `remove` does, once the servers have failed to agree for some seconds.

**Test.** `test_it_ends_though_starved_servers_never_all_know_at_once` is expected to fail.
