# A time keeper whose clock stood still set the whole fleet back

**Found by** a model tester who checked the clients' record.

**How it showed.** After the keeper's virtual machine was paused for 8 s, fleet time went back by 8 s, and healthy nodes' rows were late.

**Cause.** The keeper could not see its own absence, so it stayed the senior. The others took any contradiction for a jump, and followed it.

**Fix.** A server keeps its own time for up to 5 s against one that is behind, unless that has jumped on purpose or most are behind too. A
keeper that finds most others ahead takes their time (`server/fleet_time/checks.py`). A server that reads that it was found dead gives up its
seniority.

**Tests.** `test_a_keeper_whose_clock_stood_still_sets_nobody_back` in `tests/server/test_lost_time.py`.
