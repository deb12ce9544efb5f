# Servers with an expired certificate sealed without the nodes that it kept out

**Found by** a model tester of the operator's tools.

**How it showed.** The operator's own certificate expired, and one server was restarted. Its nodes could call no other, were named `silent`, and their rows became late.

**Cause.** Only a start or a renewal looked at the dates, and open connections outlast them.

**Fix.** A server whose certificate has expired says in its heartbeat that it takes no nodes. While none does, no silence counts, as when no door runs. So a wrong clock only delays seals.

**What failed.** We had the launcher stop its server until the certificate was renewed, and the tester's script then passed. But a second model tester showed that
a wall clock which is ahead then stops a sound server, so that nobody can halt. That is worse, and it was undone.

**Test.** `tests/server/test_expired_certificate.py`.
