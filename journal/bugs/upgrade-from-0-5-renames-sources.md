# Open: an upgrade from 0.5.0 gives OTLP sources other names

**Found by** a model tester of upkeep.

**How it showed.** After its agent's upgrade, a healthy app was named `unread` for a lease, under its old name. Its data was counted.

**Cause.** 0.5.0 named a source by its whole resource, and later releases by its service and id. Only a source of the same name cuts such a span short.

**Not fixed.** To end the span when the agent returns would leave the time until each app's next export unnamed, in every release. To know both names would be code for an old program alone. Names have not changed since 0.6.0.

**Test.** `tests/agent/series/test_upgraded_names.py`, whose cases for 0.5.0 are expected to fail. They also show that an old and a new agent both count an app that sends to both.
