# A block that sealed before its agent had started passed for treatment

**Found by** a model tester of unsteady tests.

**How it showed.** An agent started 9 s late. Block 0 was a treatment block, and included 182 rows that the cache had served on control.

**Cause.** The app had asked for the experiment, so it was taken to apply the setting.

**Fix.** A seal of [format 6](../format-6.md) says what its agents drive, whoever asked. If an agent drives a setting in any block of a cluster, the blocks without one count as lacking it.
The results name their share, and over 5% withholds the verdict.

**The seal itself has no fix.** An experiment does not say who applies its settings. Until the first agent calls, the servers get the same bytes as from an app that applies them
itself. That app's block must seal within seconds with its rows included, and a seal never changes. `create --check` shows who would apply each setting.

**Test.** `test_blocks_that_sealed_before_their_agent_started_lacked_its_setting`.
