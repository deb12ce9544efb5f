# A death counts twice after a close on an exception

**Found by** a model tester of the fixes to the SDK.

**How it showed.** A process closed its node on an exception that it handled, connected again, and was killed. Its block had two deaths. And with no server, a crash inside `with node:` took 17 s to end, where 0.6.0 takes 10.

**Cause.** `Node._leave_witness` opens a stream to see how the process ends. It stays beside the next node, and has its own wait at exit.

**Fix.** `connect` excuses the witness of its cluster at once, and closes it in the background. And a witness that has never been answered counts the time for which it has been calling against its wait at exit.

**Tests.** `tests/node/test_witness.py`.
