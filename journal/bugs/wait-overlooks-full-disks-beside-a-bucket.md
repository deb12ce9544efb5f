# On S3, `wait` called an install whole whose disks were full

**Found by** a model tester of the operator's tools.

**How it showed.** Two of three servers on SeaweedFS had 60 MB left, and nothing was acknowledged. `wait` said that the install was whole.

**Cause.** `wait` and the chart's hook probed no disk if there was a bucket. That was right until servers kept copies of recent objects.

**Fix.** Such a server answers the same probe, by the rule that its writes follow. A server of 0.6.0 has no such route and needs no room, so its 404 passes.

**Test.** `test_a_server_with_a_bucket_needs_room_too_unless_its_release_does_not`.
