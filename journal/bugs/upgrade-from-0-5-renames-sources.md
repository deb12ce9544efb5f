# An upgrade from 0.5.0 gives OTLP sources other names

**Found by** a model tester of upkeep.

**How it showed.** After its agent's upgrade, a healthy app was named `unread` for a lease, under its old name. Its data was counted.

**Cause.** 0.5.0 named a source by its whole resource, and later releases by its service and id. Only a source of the same name cuts such a span short.

**Fix.** A running program may be one release old at most. Servers tell an older agent by the number of fields in its first report, since its Hello is the same as a new one's.
Its grants for experiments on series have expired from then on, so it counts nothing beside its successor, and `status` says to upgrade it. To refuse its batches would leave a spool undelivered.
An older SDK cannot be told from a new one, and is left alone.

**What is left.** Such an agent's last stop still names its apps for a lease, so upgrade it between experiments. To end the span when the agent returns would leave the time until each app's next export unnamed, in every release. To know both names would be code for an old program alone. Names have not changed since 0.6.0.

**Test.** `tests/upgrade/test_old_agents.py`.
