# The promise check blamed a row in a guard window

**Found by** our own promise check, once in CI. That record was not kept.

**How it showed.** "halted: not excluded, though node 3 had the other arm: 1 measurements of nodes [1], first #4562".

**Cause.** The check. That row comes about 24 s into the run, at the end of a block on treatment. The server had been killed at 18.7 s, so the leases of 6 s ran out about
then, and the cache went back to control. If that happens inside the guard window, the ledger lists no doubt, and the rows stay washout. That is meant: every flip
begins there, and a doubt that late has the whole block read again. The analysis takes confirmed and excluded rows of a guard window together. The check demanded `excluded`, and the manual did not have the exception.

One of four unchanged runs on a busy machine had the same finding: a lease ended 187 ms before the end of a block whose guard window is 250 ms, and a slow request
then finished as washout. With the cache's lease forced to end at 23.87 s, the finding was CI's, for 18 rows.

**Fix.** A washout row in a guard window must be excluded only if the cache has had the other arm since before that window. Every other row is judged as before. The reference has the exception.

We planted three faults in the ledger, and ran real processes with a lease that ends at 23.5 s. The old and the new check found the same rows.

| The ledger | Rows found |
|---|---|
| Leaves out doubts that begin up to 0.6 s before the guard window | 149 |
| Ends each doubt where the guard window begins | 1, since slow requests had lengthened the doubt |
| Ends each doubt after 20 ms | 2,456 |
| Is unchanged | 0 |

**Tests.** `tests/scenarios/test_vouching_check.py` has the check on made-up records. `tests/ledger/test_guard_window.py` has the ledger's rule, and that the analysis gets the same numbers either way.

**Also seen in repeats, on a machine with five times more work than cores.**

| Finding | Cause | Done |
|---|---|---|
| `nothing_partial`, for a node that was born in a cut | That is excused if the seal names all its living neighbours. One had closed just before the cut, which held up the answer, so the check took it to live until `close` returned. | A node that closes now ends with its last flush: `tests/scenarios/test_unheard_check.py`. |
| `pages` missed its lie | The first grid was read after the end, so "sealed" was true. | The lie now also has the other arm. |
| `halts` missed its lie | The server took over 30 s to restart, so the run ended before its halt. | Nothing. In CI, the halt came with 23 s to spare. |
