# Under a relay, the SDK read and closed a daemon's own sockets

**Found by** a model tester of the clients.

**How it showed.** An app connected, forked and closed its descriptors. 15 of its 100 queries then failed, and one went to the relay. Separately, a worker that
was forked while the relay stalled, and never used the node, was named `lost` in every later seal.

**Cause.** The fork's hook connected the child to the relay, so that its first request need not wait. It used those descriptors later, when the numbers were the app's.
And an idle child had no thread to read a late welcome.

**Fix.** A child opens nothing before its first use of the node. That use waits for the welcome as the hook did, which is under a millisecond unless the relay has just stalled.
The same mistake was in children that C code forks, with or without a relay: they closed their parent's descriptors by number at their first use.
Each is now closed only if it is still the same file.

**Tests.** `tests/relay/test_daemons.py`.
