# A process that hung at its first request was in no count

**Found by** a model reader of the manual.

**Cause.** A node counted its requests only from its first `record`, since one that only hands out arms never records.

**Fix.** Such a node lets go of its requests, and a hung one holds on to them. So C counts the requests that are freed before they end. An app that has freed none, and has had one open for a whole turn,
reports its count. If it frees one later, it takes that back.

**What failed.** The first version counted whatever any such node still held. A model tester showed that an idle handler's variable holds its last request too, so a treatment that kept a cache's connections
alive had 500 unrecorded. That remains only for an app that has served nothing but such requests. Counting every `begin` from the start would make an app on existing metrics leave all its requests unrecorded.

It is seen up to two turns late, by when its block may have sealed. A child on its parent's stream has no thread to look, so it counts only once one of the family has recorded.

**Still open:** the requests that a killed process began after its last batch. Its death counts instead. The words could be in the spool, but a forked child would then share them with its parent,
so each `begin` and `record` would need an atomic operation, and no word could be used again while any child might hold it. That was not built.

**Tests.** `tests/node/test_uncounted_hangs.py`, where the killed process's is expected to fail.
