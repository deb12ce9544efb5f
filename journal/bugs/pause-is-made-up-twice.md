# A server's pause was made up twice

**Found by** a model tester of the fix for paused servers, before it was released.

**How it showed.** The tester suspected that a short pause could leave a lone server's fleet time that much ahead. The test below then showed it.

**Cause.** The door works out a node's time from its Pings. If it answered one from before the pause after the jump, that node seemed to gain the pause again.
The wall clock's last step then bore it out a second time.

**Fix.** A step bears out nothing once the server has taken another time since, or so shortly before that it had yet to hear of the step.

**Test.** `test_one_step_of_the_wall_clock_bears_out_only_one_jump`.
