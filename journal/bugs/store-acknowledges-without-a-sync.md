# SeaweedFS acknowledged objects that it had not synced

**Found by** a model reader of the manual, which blamed only its default.

**How it showed.** Under `strace`, SeaweedFS 4.18 made no sync of any kind during 50 PUTs and the 3 s after them. It made none with `fs.configure -fsync` either, which the manual
and our harness had trusted. Its history shows that the S3 gateway ignored that rule until August 2026. So a power cut could take acknowledged measurements, and the end of every log.
We did not cut any power: the tests delete the latest objects instead. Earlier runs that say "syncs on" had none.

**Cause.** S3's protocol can neither ask for a sync nor tell of one.

**Fix.** A put also syncs a copy on the server's disk before it returns. After two minutes the server reads the object back, and then drops the copy, or puts it again.
It compares every copy at once when it starts, after a write has failed, and when one object proves lost. Amazon documents that a successful PUT is stored safely, so its hosts are spared all this.

Refusing SeaweedFS by its `Server` header was not built. It would stop running installs, and say nothing of other stores.

**Cost.** Two local syncs after each PUT, one more GET for each object, and room for two minutes of data. A server without that room takes no measurements. It was not timed.

**What is left.** A store that keeps writes in memory for longer, or loses them together with that server's disk. `restore` [waits instead](power-cut-takes-a-restore-s-objects.md).

**Tests.** `tests/storage/test_recent_objects.py` and `tests/deploy/test_lost_objects.py`.
