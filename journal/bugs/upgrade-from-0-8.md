# A rolling upgrade from 0.8.0 broke `audit` and `status`, and left a home with no owner

**Found by** a model tester of the operator's tools, before any of it was released.

**How it showed.** Seals that an old owner had made beside new nodes failed `audit`. `status` failed through old servers. And once a home's servers were upgraded, its clusters acknowledged nothing.

**Cause and fix.** [The plan for format 8](../format-8.md) has each.

**Tests.** `test_a_field_of_format_8_changes_no_seal_of_0_8_0`, `test_a_home_that_is_upgraded_first_keeps_its_clusters_in_the_old_format` and `test_a_server_of_0_8_0_can_read_a_verdict`.
