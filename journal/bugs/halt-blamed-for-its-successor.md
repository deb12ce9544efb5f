# A confirmed halt was named again while its successor changed the same setting

**Found by** a model tester of targets and halts.

**How it showed.** `status` said that a halted experiment may still be on treatment, and `halt` exited with 1, at each flip of the next experiment's slow setting.

**Cause.** The server guessed that a running experiment had taken a setting over if its agent was connected and had no trouble. A change that is under way is a trouble.

**Fix.** The agent says so. Its pending restore names, for each setting, the experiment whose arm has served since any other drove it, with no treatment saved. The guess is gone. An agent of 0.6.0 does not say that, so until it is upgraded, earlier halts of its settings are named while a successor runs.

**Test.** `test_a_halt_is_not_blamed_for_a_change_that_its_successor_is_making`.
