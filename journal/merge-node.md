# Merging the SDK, the relay and its clients

0.7.0 is the base for the stream, exits and children's slots. The parked work (bd0dd2e5) gave the relay, which had been built on the SDK of 0.6.0.
So most of the work was to make the relay obey rules that it had never met. [A page of its own](endings-in-go-and-java.md) has deaths in Go and Java.

## What collided

| Problem | Choice | What else was considered |
|---|---|---|
| Both wrote spools of version 3, but one can hold a candidate's arm. 0.7.0 would skip such a record as damage. | Version 4. Older ones are read with defaults. | |
| 0.7.0 put check words and an end mark in `Slots`, which the relay used for files whose layout is fixed. | `SlotStates` has the states, which both share. `Slots` adds what only children have. | |
| 0.7.0's adopter takes `child_cuts` with no file of slots for a wiped file. A relay's spool always looks so. | `Origin.is_relay`. | Nobody had foreseen this one. It merged cleanly, and every restart of a relay then named a second as `lost`. Ten tests showed it. |
| The relay replaced the node's report, so it gave no receipts. | It inherits the report. The rules are atop `relay/stream.py`. | Tracking which table each client has. That is not needed, since posting is synchronous and a failed post ends the client's trust. Only an earlier relay's tables are out of reach, and they run out in 3 s. |
| One client that asked for an arm vouched for all its relay's rows. | Clients that have not asked get batches of their own, with `rows_asked`. | See below. |
| A relayed child that is born on treatment was unknown until it used its node. | It becomes a client at once. Until it is on control, its parent's file says `has_treated_children`. | Waiting for the parent's next flip, as a stream's child does. The word names no experiment, so that would hold up the halt of any other. |
| A close that timed out gave up on the callback, in all three clients. | The client keeps its file and retries. The relay reports a duty for any callback that holds a file and has no connection, refused files included. | |
| A suspended node lost its stamps on the parked line. | 0.7.0's renewal stays, with its `test_suspended.py`. | |

The parked report of halts in each batch is gone. We removed its extra turn after a halt too, which was wrong: an idle node's receipt then waited up to 11 s. It is back.

## Asks are in the file

Clients told of their asks on the socket, after a poll. That will do for a pooled answer, but not for each row: a cut can come between a new process's first row
and the next poll, and a restarted relay has forgotten them all. A job with one request would often have counted as unasked. So a client now sets two bytes of its file,
placed by the name's CRC-32, before it hands out the arm. With ten names asked, another is covered by chance about once in 700,000 times.

A tester's run with seven kills of its relay was still withheld, with 11% of rows unasked. A new relay cuts the rows that it inherits before it has a grant, and its report listed
only granted experiments. It now covers those of the cut's rows too.

## Failures that only the caller saw

Go's middleware and Java's filter now count a body that does not fit its length. Go also counts a request that outlasts its context's deadline, which is how
`http.TimeoutHandler` shows. A small answer that misses `WriteTimeout` fails only after the handler has returned. To infer that from the elapsed time would be wrong if
outer code has lifted the deadline, so past that time the middleware flushes, and reads the error. The manual's servlet filter now follows an asynchronous request to its end.
The client has no dependency, so CI does not run that recipe. It was run once, under Tomcat 10.1.

A tester then shipped a treatment whose Java handler returned in the middle of its body, so that a tenth of its callers hung. The filter had taken the return for the end.
Another thread may yet finish such a body, so it is no error either. The visit now ends with the body, and one that never ends is unrecorded.

## Tests that changed

| Test | Change |
|---|---|
| `test_a_newer_format_is_told_from_damage` | The newer version is 5, not 4. |
| Go's `TestAPanicDoesNotCloseTheNode` | It is `TestAPanicGoesOnAndIsNoOrderlyEnd`, with the call in a closure. `test_go_client.py` shows the death through a real relay. |
| Java's `exit hook` and `throw hook` endings | They were expected failures, and pass. |
| The Go and Java drivers' `close` | It calls `Finish`, since the suite means an orderly end. |
| `test_a_halt_waits_for_a_callback_that_is_paused_across_a_restart`, `test_a_new_process_has_its_arm_at_once_and_hears_of_a_halt` | They also check the receipt. |
| `clients/fixtures/protocol.json` | It has `caller_keys`, the new word and a mark. |
| `shop.py`, `test_children.py`, `test_tls.py`, `test_on_flip_endings.py` | The parked work had lengthened their limits. They keep 0.7.0's. |
| `test_copied_spools.py`, `test_green.py` | They have the parked form: a flush in place of two sleeps, and no blame for eventlet's own traceback. |
