# The relay's systemd unit hid the halt file

**Found by** a model tester of the core, who gave a relay a mount namespace as the unit does.

**How it showed.** With no server, `touch /var/tmp/switchback-halt` stopped a direct node, but the relay's clients stayed on treatment.

**Cause.** The shipped unit had `PrivateTmp=yes`, which also gives the relay a `/var/tmp` of its own.

**Fix.** The unit has only `/tmp` to itself. The manual now leads with `/etc/switchback/halt`, which the users' own units do not hide either. We had no systemd to run the unit on.

**Test.** `test_the_relays_unit_does_not_hide_the_machines_halt_file` in `tests/backup/test_repairs_in_turn.py`.
