# A slow door sent all its nodes away

**Found by** two benchmarks of recovery: one with servers of one core, and one on nine machines.

**How it showed.** Half a minute into a recovery, a door refused its thousands of nodes with "this server is cut off from the others". They all
shook hands again, which was a second storm.

**Cause.** After a round that had taken seconds, several briefings were waiting. The door judged its server by the first, whose heartbeat was old by
then. It knew not to judge just after a late timer, but a long round did not count as one.

**Fix.** A door goes by a heartbeat's age only at the end of a round that was on time. On a briefing, it goes by what the server itself has judged.

**Tests.** `test_briefings_that_waited_to_be_read_do_not_cut_a_door_off` in `tests/server/test_busy_door.py`.
