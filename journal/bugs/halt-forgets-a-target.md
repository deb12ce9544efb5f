# `halt` forgets a server, or waits for a hung `--read`

**Found by** a model tester of targets and halts.

**How it showed.** `halt` exited with 0 over a server on treatment whose address had moved while both agent and watchdog were dead. It did so over a replica that had saved treatment and stopped between two readings. And with `--timeout 2m`, control came 118 s after a halt, since `--read` hung.

**Cause.** `Driver._follow_address` compared only this agent's own readings. `Driver.run` cleared a stopped server unless a reading saw it save. `Command.read` could not be interrupted.

**Fix.** A new agent compares its first reading with the instance in the pending restore. If the server that it reads was already up when the folder or the ledger last knew that one, it is another, and the first stays named.

A server that has stopped on this machine counts as having saved if its file's time has changed since the last reading. Presuming a save for every server was rejected: each cache that scaled in on treatment would have failed the next halt.
Where the agent cannot see the file, it presumes one for a deployment's server, and for one that had saved before.

A `--read` is interrupted once control is due, and it has taken 3 s longer than the last good one. That is the default `--timeout`, so only longer ones change. Interrupting at once would have applied control unread at many flips, which can overwrite an edit. The watchdog waits 3 s. So control can wait that long for a reading that has just begun, where the expected failure had asked for 2 s.

**Test.** `tests/agent/test_lost_track.py`.

**What stays.** A lone server whose file the agent cannot see, and whose first save comes just before it stops, is taken as clean. It sends the same bytes as any cache that scales in beside its sidecar.
