# A rebuild that lost one shard's end made `audit` fail for good

**Found by** the simulation of repairs, in seed 72.

**How it showed.** After `rebuild --accept-loss` on a split cluster, `audit` failed for good, though the seals were right, and `give-up` found nothing to mend.

**Cause.** One shard's log ended before it had closed a block that its cluster had sealed. Nothing marked that end as lost.

**Fix.** The rebuild marks the end of such a shard as lost, so that `wait` and `give-up` see it.

**Test.** Seed 72 of `test_no_repair_loses_what_it_does_not_name` in `tests/simulation/test_repairs.py`. A change that moves that history takes the case out of it.
