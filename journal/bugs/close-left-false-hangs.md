# A close that gave up left false hangs

**Found by** a model tester of the clients, in Go.

**How it showed.** A service on treatment closed its node with a context that had ended, and exited. The requests that were open at the relay's last poll counted as unrecorded, on treatment only, and the verdict was withheld.

**Cause.** The last count of open requests was written only once control was restored. Java's client, and Python's under a relay, did the same.

**Fix.** All three also write it when a close gives up.

**Test.** `test_a_close_that_times_out_leaves_no_request_open_that_has_ended` in `tests/relay/test_conformance.py`.
