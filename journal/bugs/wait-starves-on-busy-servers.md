# `wait` timed out on servers that were starved of CPU

**Found by** a model tester's script for `remove`, whose set-up failed twice on a busy machine.

**How it showed.** `wait` stayed at "Waiting for the servers to check that they have all that the logs name". We reproduced that once, with nine servers on one core
beside eight busy loops. In 200 s, six walks ended, each after 21 to 32 s and with nothing lost. On four cores, a walk took under 2 s, and `wait` passed.

**Cause.** A server forgets its answer whenever a peer comes or goes in its own view, which one inventory that takes 3 s is enough for. `wait` needed every server's
answer at one moment, and starved servers forgot theirs faster than a walk ended. It gave no wrong answer.

**Fix.** `wait` remembers each server's last answer, for as long as it finds every server present and every pack whole itself. Only a finding of no loss is put together like that. A server that never finishes a walk still holds it up. We did not repeat the run on one core.

**Test.** `test_it_ends_though_starved_servers_never_all_know_at_once` and `test_no_answer_from_before_a_fault_counts`.
