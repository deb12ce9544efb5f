# One credential's clusters took every shard

**Found by** a model tester of zones and large installs.

**How it showed.** One team's 4,200 cluster names kept another team's new cluster out.

**Cause.** The limit of 4,096 was the install's alone.

**Fix.** There are 256 more, for a cluster that some credential sets apart: it is for that one and not for most of the rest, or the reverse.
A share for each credential was not built, since it would lower the limit of an install that has only one.

**What is left.** A second team can take the spare ones too.

**Test.** `test_one_credential_s_clusters_leave_a_shard_for_another_s`.
