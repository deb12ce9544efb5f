# The guard would have misread the log of etcd 3.7

**Found by** a model tester of outside systems, by reading etcd's source.

**How it showed.** It never showed, since 3.6 and 3.7 have not been run. With one of three servers dead, a restart of a second would have
waited for `recover`.

**Cause.** From 3.7 on, an ordinary entry leaves out its type. The guard took any entry that did not begin with the type 0 for a change of
members.

**Fix.** An entry that begins with its term is ordinary too.

**What did not work, and what is left.** No build of 3.6 or 3.7 was at hand, so both are still untested, and the manual says so.

**Tests.** `test_an_ordinary_entry_is_not_taken_for_a_change_of_members` in `tests/deploy/test_stuck.py`, on made-up entries.
