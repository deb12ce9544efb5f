# A halt gave `--apply` only some settings, and the manual's script deleted the rest

**Found by** a model tester of the agent's targets.

**How it showed.** The arms named two settings and differed in one. Every flip passed both, but a halt passed one. The manual's `set-pool`
replaces its file with what it gets, so the other setting was gone, and `halt` exited with 1.

**Cause.** A restore wrote only what had moved. Two experiments on one command, and a `--setting` that no arm names, had the same fault at every flip.

**Fix.** A command gets every `--setting` each time. Those that do not change have the value that is on its way, or else the last that was read.
The watchdog is told those values, and an arm's settings stay pending together until its restore is done.

**Tests.** `tests/agent/test_rules_property.py` checks every write, and `test_a_command_is_given_all_of_its_settings_and_no_other` the adapter.
