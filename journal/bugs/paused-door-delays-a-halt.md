# A paused or starved door kept a halt from its nodes

**Found by** model testers of the core under load and of the doors.

**How it showed.** Nodes at a paused door followed the schedule for 11 s after a halt. A starved door whose server was cut off kept its
nodes for good.

**Cause.** A paused door lived for 15 s. A door that was behind never believed that its server was cut off.

**Fix.** A paused door that owes its nodes a halt is killed at once, so they call another. A briefing says whether the server is cut off,
and a door believes it however far behind it is.

A door tells its nodes how widely to spread their calls if they lose it: over 5 ms for each of them, from 0.4 to 1.5 s.

**What did not work, and what is left.** With calls always spread over 1.5 s, a halt took up to 1.3 s. It still can at a paused door with over
about 180 nodes. A spread of 0.4 s for all but large fleets broke the bound on how many call at once.

**Tests.** `test_the_nodes_of_a_paused_door_hear_of_a_halt_within_a_second` and
`test_a_starved_door_sends_its_nodes_away_when_its_server_is_cut_off` in `tests/server/test_half_failed.py`.

**Why it stays.** A node whose door is killed sees the same hang-up as one whose server has died, since only the door could write on its connection. For that, the bound is under 40 calls in a tenth of a second.
So 400 nodes need over a second, however evenly they call. `test_the_many_nodes_of_a_paused_door_hear_of_a_halt_within_a_second` is expected to fail.
