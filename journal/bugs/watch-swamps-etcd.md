# The harm watch's own calls swamped etcd, and sound runs were withheld

**Found by** `test_only_the_culprit_is_withdrawn_and_every_seal_is_exact`, which failed once on a machine with twice as much work as cores.

**How it showed.** Two copies of that test ran on four shared cores, with processes paused for up to 2.5 s. They withheld 21 and 23 of their 99 sound runs, where 9 are allowed.
Readers logged about 1,000 broken TLS connections in each run. Suspensions could not be stored, so owners withheld treatment, and clusters with no harm lost blocks because "the harm watch has failed".

**Cause.** The watch keeps two keys for each experiment, and read or wrote them for all its experiments at once: as it begins, and at every look while watches die young.
Each call took a connection of its own. A read that takes 0.5 s goes to a second member too, and a call that is given up closes its connection. So a slow moment made hundreds of handshakes, which kept etcd slow.

**Fix.** Calls of one moment go in one transaction: `server/watch/bundled_calls.py`.

| One run each, side by side, on two shared cores | Broken connections, before and after | Withheld, before and after |
|---|---|---|
| Beside one busy loop | 212, 0 | 1, 0 |
| Beside three, and paused for up to 2.5 s | 154, 0 | 6, 3 |

**What lost.** A limit on calls at once would make the last experiments wait for the first, which is long in a far region, and its queue would grow while etcd is slow.

**What is left.** The first, harshest trial was not repeated with the fix. Each suspension is still a write of its own, one after another.

**Test.** `tests/halting/test_bundled_calls.py`.
