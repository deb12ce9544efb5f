# `wait` ends the replacement of a zone too soon

**Found by** a model tester of the operator's tools.

**How it showed.** The runbook has servers restarted from new bundles until `wait` says that any zone can be lost. It said so after the first.
After a power cut, the others waited for the removed server, and nothing was acknowledged.

**Cause.** `wait` did not compare the bundles that servers run from with those in the install's folder.

**Fix.** While any differ, `wait` promises no zone, and names those servers. It still succeeds, since it is run between their restarts.

**What is left.** A power cut before every server has its new bundle still needs those bundles, or `recover`. `status` does not know of the folder, so it does not compare them.

**Test.** `test_wait_promises_no_zone_while_a_server_runs_from_an_older_bundle`.
