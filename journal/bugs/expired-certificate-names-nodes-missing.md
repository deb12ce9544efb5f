# Servers with an expired certificate sealed without the nodes that it kept out

**Found by** a model tester of the operator's tools.

**How it showed.** The operator's own certificate expired, and one server was restarted. Its nodes could call no other, were named `silent`, and their rows became late.

**Cause.** Only a start or a renewal looked at the dates, and open connections outlast them.

**Fix.** A launcher stops its server until the certificate is renewed. That is an outage like any other, for which nobody is named missing.
It costs the nodes that were still connected their service. But no `halt` could have reached them, and now their leases end.

**Test.** `test_a_server_stops_while_its_certificate_has_expired`.
