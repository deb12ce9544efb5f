# One relay for each machine, and thin clients

## Problem

Through the agent's HTTP port, a Go service fell from 80,000 requests a second to 6,000, and nobody named a crashed client. And 24,000 streams cost
the servers over twice what 3,000 did, for the same traffic. A forking Python parent already served its children through shared memory.

## Choices

Only the chosen options were built. The others were ruled out by reasoning, so they have no numbers.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The clock | `CLOCK_MONOTONIC`, plus a lead that the relay posts. The client says its time namespace's offsets, and the welcome checks the result. | `CLOCK_BOOTTIME` is a system call in Go, and out of Java's reach. The wall clock steps. An offset from a round trip has an error that each client would have to carry. |
| A machine's sleep | The relay sees it, and sends that cut with its clock in doubt, as for a paused virtual machine. | Reading the wall clock in each request is a third clock read. |
| The table | Spans of finished stamps, in the client's file | With grants, each language ports the stamper. Over the socket, a halt would wait for the client's background thread. |
| Where rows go | A file for each client, with the parent's slots, made eight times larger | In one shared file, a client can spoil another's rows. Java cannot pass descriptors. Rings would be a second mechanism. |
| A death | A POSIX lock on the file, and a word that says whether the client closed | A socket also ends when the relay does. A pid means nothing across namespaces. |
| A relay's restart | The old stream stays open until the new one is on the roster. The old one's log says which slots it has, and the new one takes the files. | If the adopter took the files, rows written meanwhile would be safe only in memory. |
| A callback | The relay runs a `Flipper` for each such client, and sends it calls. | Each language would port the rules for retries, endings and shared settings. |
| Open requests | The relay polls before each regular cut, and its watermark stays at the poll. | A timer in each client wakes it several times a second. |
| A client that no relay answers | It leaves its hello in a locked file. The next relay takes that as a connection, and so waits for it or names it. | If it made its own file of rows, each language would port the relay's record and its checks of the disk. |
| A callback client with no connection | It counts as on treatment until it connects again or ends, since it connects only from control. | A word in its file would be one more duty of each language. |
| A truncated file | Each side reads it as zeros, and the relay refuses it. See [below](#damage-to-a-clients-file). | Checking the size first leaves a race that kills the relay. |

`SlotWriters`, `Slots`, `Shares`, `Stream` and the framing of what is posted are the same code for a parent and a relay. The writing of a slot is not: a child's is a stored format, with a pid
where a client's has its checksum. A parent's children still share one file and read the grant itself,
since a child for each job must need no socket and no file of its own. So nothing of the SDK could be deleted: `connect` has to work with no relay. The agent's
port stays for languages that have no client.

These depart from [the plan](wire-and-ledger-plan.md). A cache keeps its own stream, so a relay never vouches. One client that does not count its requests makes the
whole stream uncounted. And the analysis still divides by streams, so it charges a client's unknown loss as if the whole relay had lost that span. That errs
on the safe side, where the count of clients would not: a thousand short jobs would dilute the loss of one busy server.

## What was measured

[The manual](../docs/specification/relay.md#what-it-costs) has the present figures. All of these are single runs on a shared, busy machine.

| Change | Before | After |
|---|---|---|
| Look only at slots that were ever used, and time the gap between flushes' cuts from a cut's end. These two were measured together. | 1,454 µs of the relay for each process. At 1,000 starts a second, the median wait was 19 ms. | 622 µs, and 1.3 ms |
| Cut a busy client at 4 MiB, where it was 16 MiB. It was in the same run. | 0.245 µs a request, at 200,000 a second | 0.184 µs, which later runs show to be within the noise |
| Keep freed memory in the relay's heap | 0.184 and 0.534 µs, at the two rates | 0.174 and 0.487. That is within the noise, so it was left out. |

**A request** reads the clock twice, at 35 ns each here, so its floor is about 70 ns. In a loop over the same 2 MiB of slots it took 160 ns, and with a real relay over 200.
We expected 110. The rest is six atomic operations, and probably misses on memory that the relay has just read.

**A connection** took 1.86 ms: 0.5 for a cold Go process to dial and send its hello, 1.0 for the relay to wake and make the file, and 0.35 to map it and parse the
table. We expected 0.3 of the relay.

**The relay's** largest cost is sorting rows, once for each client and again when they are merged. It was a quarter of the profile.

With the relay killed, stopped or paused at random every second or so for 42 s, 652 processes recorded 2,934,650 requests. The seals held exactly those, with nothing missing or late.

### A second pass

The four changes below were timed together, by turns with the code before them, three times each. That code had the checksum and the guard against truncation. The benchmark's cases ran side by side.

| Change | Before | After |
|---|---|---|
| Go takes the clock and the processor's number from the runtime, in place of `time.Since` and a `sync.Pool`, and counts an end under the lane's lock. These were not timed apart. | 283, 294, 342 ns. From 32 goroutines: 287, 309, 374 | 202, 206, 271 ns, and 203, 236, 295 |
| Go warms its JSON decoders while it waits for the welcome. | 1.75, 1.97, 2.13 ms | 1.61, 1.61, 1.83 ms |
| The relay cuts a crowded file only if it cannot grow. | 0.56, 0.57, 0.81 µs. At 200,000 a second: 0.27, 0.32, 0.33 | 0.61, 0.74, 0.87 µs, and 0.26, 0.27, 0.32. That shows no gain. It stays because it sends fewer batches. |
| [Java's](java-client.md#speed) | | |

Go's profile is now flat: a quarter is the clock, and a ninth the slot's write. Counting an end in whichever lane takes the row was tried and dropped, since a poll could then see an end without its beginning.

A spare file was not built. The calls that it would move take 0.26 ms when cold, and its `rename` 0.03, so a connection would still take about 1.4 ms. The relay's figures are worse than the first pass's 0.48 to 0.65 µs,
which came from longer runs with no other case beside them. What the checksum costs was not measured apart.

A later profile of the relay, at 13,333 requests a second, was flat too: 24% for its beats, 17% for sorting, 14% for its link, and 5% for reading entries. The profiler overstates the beats.
So even with no sorting it would miss 0.2 µs, and no native module was added. Keeping freed memory was tried again, side by side: 0.48, 0.52, 0.62 µs became 0.47, 0.51, 0.65.

## An independent check

[The promise check's part `relays`](../verification/promise_check/README.md#relays-relays), a full disk and a reading of the code led to these fixes.

| Fault | Fix |
|---|---|
| A relay that died within a cut on a full disk lost those rows, and `flush` succeeded. Its slots' marks were read by a log that was several cuts behind. | The marks count only if the log has the file's last cut. |
| A client that no relay answered, or that a full disk left with no file, was in no seal. | The hello that it leaves, and a `lost` span for as long as it is turned away |
| A busy relay took one connection for each turn of its loop, and its watermark passed those that waited. In the first run, 87,608 of 1,711,158 rows were neither counted nor named, by this and the fault above. | It takes all that wait. Only the promise check shows this one. |
| `halt` did not wait for a callback client that was paused across a restart. | See the table above. The old stream closes only once the servers have that from the new one. |
| A client that was connecting when its relay died was named as lost, though it came back with every row. | It has the second for which the next relay holds its watermark anyway. |
| A hundred clients that were lost in one second were charged as a hundred relays, and as many deaths. | The analysis unites a relay's clients' spans. |

The part's first version asked for each lost client's own name. A seal has room for 256 spans of a stream, so it now takes the relay's name too. It also took the
logged failures of its own callbacks for errors of the relay, and a `clock` stamp at a boundary for a fault. The relay had removed or changed no earlier test. The expected failure
`test_a_process_that_is_killed_before_any_relay_runs_is_named` became `test_one_that_no_relay_ever_answered_is_awaited_or_named`, for each language.

With these, it passed once at 1,000 starts a second, on three servers and seed 1: 74,322 jobs and 2,518,413 rows. In the run before, two jobs got a SIGKILL before they began,
from a sender that was not found. With Java clients and checksums it passed at its first such run: 74,502 jobs and 3,576,334 rows.

A Go service was built outside the repository by the manual's recipe, and ran in six processes at a time across a relay's restart. Where treatment made it panic, 69 times, the
verdict was withheld for deaths. With 83 panics under either arm, the verdict was `better`.

## Damage to a client's file

Truncating the file killed its client with SIGBUS. And a value that was changed in the file was counted as it stood.

| Option | Outcome |
|---|---|
| A memfd with `F_SEAL_SHRINK` | Not built. Nobody could truncate it. But it goes with its last holder, so a crash of both relay and client loses rows, and Java cannot receive a descriptor. |
| A read-only or append-only file | Not built. Root ignores the mode, and an append-only file cannot be mapped for writing. |
| `pwrite` in place of a mapping | Not built. It is a system call for each request, and has no compare-and-swap. |
| Catch the fault, and map private zeros over all of the file | Chosen. Zeros already mean no table and no slot, so the client runs control and holds its rows, with no new state. Go uses `SetPanicOnFault`. Python's handler knows only these mappings, and passes other faults on. |

The file now ends in a mark, since one that was truncated and made long again had lost its rows unnoticed. A client remembers the answers that it has read, or else it would declare
every row of its life as lost.

A checksum in each row would make a row of three values a fifth longer. One for the slot fits in the half of its state that was unused, and so commits with the length. It is a multiplication for each word,
since Java 17's CRC-32 needs a call for each row.

A slot whose state is erased looks free, and has no checksum left. So the client counts the slots that it claims, and the relay those that it frees. The relay's count can run ahead, if it dies
as it frees or meets a paused writer. That hides as many erased slots, and never refuses a sound file.

`test_it_outlives_the_truncation_of_its_file` was an expected failure that asked only for life. It now also asks that each row is counted or declared.

## Wrong guesses

- A process that started during a stall could have had its rows dated at the relay's next watermark. So `hello` says when it was born, and the watermark waits for it to take its file.
- The example's verdict was withheld twice, and rightly. Callers that wait for each answer send the faster arm more requests. So do callers with a fixed period, which beats against the blocks.

A review of those three found `clock` as strict. Only the planted failure of a callback is excused now. The relay's name was **weaker:** an independent check gave
all 213 lost clients of a run their relay's name, and the check saw nothing. It now takes that name only after 255 spans of that stream, and finds that lie. The true record passes.

`test_a_death_that_also_lost_rows_counts_once` gave a parent's span a name that its roster lacked, which now means a client. Its roster has that name now, and it expects the same counts.
An independent check found that as strict: a real seal always names a stream's own span as its roster does.
