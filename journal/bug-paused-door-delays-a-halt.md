# A paused or starved door kept a halt from its nodes

**Found by** model testers of the core under load and of the doors.

**How it showed.** Nodes at a paused door followed the schedule for 11 s after a halt. A starved door whose server was cut off kept its
nodes for good.

**Cause.** A paused door lived for 15 s. A door that was behind never believed that its server was cut off.

**Fix.** A paused door that owes its nodes a halt is killed at once, so they call another. A briefing says whether the server is cut off,
and a door believes it however far behind it is.

Nodes that lose a door spread their calls over 0.4 s, unless the servers have named a longer time.

**What did not work, and what is left.** With calls spread over 1.5 s, a halt took up to 1.3 s. They still are in a fleet of over about 700
streams for each server, whose handshakes take that long anyway.

**Tests.** `test_the_nodes_of_a_paused_door_hear_of_a_halt_within_a_second` and
`test_a_starved_door_sends_its_nodes_away_when_its_server_is_cut_off` in `tests/server/test_half_failed.py`.
