# A Java client with nothing but the JDK

## Problem

Java services had only the agent's HTTP port. The client had to run on Java 17 with no dependency, on platform and virtual threads, at 250 ns a request.

## Choices

Only the chosen options were built, except for [truncation](#a-truncated-file).

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Atomics on the file | A `VarHandle` over a mapped buffer | `Unsafe` is being removed. Foreign memory needs Java 22, and JNI a build for each platform. |
| Who writes to a slot | One lane for each core, picked by the thread's id, and locked for one row | A slot for each thread would be a slot for each request, under virtual threads. |
| I/O | All on one background thread | An interrupt closes the channel that its thread is using. That would release the file's lock, which the relay takes for a death. |
| Metrics | `request.set(name, value)`, with small arrays in the request | Declared metrics would save that allocation, but each call would depend on their order. |
| Middleware | A filter for the JDK's server, on a `Visit` that a servlet's filter uses in four lines | A servlet filter needs a dependency, and there are two such APIs. |
| Closing | The app's own hook calls `close`. | Hooks run side by side, so ours would drop the requests that the server is still draining. |
| Tests | A plain `main`, and the conformance suite | JUnit would make the build need Maven's registry. |

A pause of the collector needs no code of its own. A request's arm and its stamp are one immutable object, and the relay calls a listener's arm unconfirmed until the listener has answered.
The tests pause the JVM with SIGSTOP, which can stop a thread anywhere. None makes a real collection last for seconds.
An independent check did, under Tomcat 10.1 with a listener, 71 experiments and two named candidates. Collections of 11 and 19 s crossed many blocks of 2 s,
and each of the 10,972 included requests had both the settings and the applied arm of its block.

## A full heap

The same check met the first two of these faults, and found the third in the code.

| Fault | Now |
|---|---|
| With no relay, up to 64 MiB of rows waited on the heap. That ended a JVM with `-Xmx64m`. | They take at most an eighth of the heap. |
| An `OutOfMemoryError` ended the background thread, since its handler allocated too. Nothing was then left to restore control, and `close` left a death. | The handler runs inside the same `try`, on the next turn. |
| A row whose shape or chunk could not be allocated was lost, and nothing said so. | It is declared dropped, by code that takes no memory. |

A hook cannot learn the exit status, so one that closes the node hides a `System.exit(1)`. Other threads' stacks would show that `exit` was called, but not with what, so the manual asks for `halt`.

## A truncated file

Java has no handler of SIGBUS. The JVM skips the instruction, and throws `InternalError` at some later point. In each of these runs, one thread recorded up to 2.5 million requests a second while another truncated the file.

| Design | Runs of 50 in which the error reached the app, on Java 17 | On Java 25 |
|---|---|---|
| Look for the file's end mark before each request and each row. | 5 | 28 |
| Read only by copying, follow each write with such a read, and bring the error on inside a `try`. | 0 | 0 |

We guessed that the first left a gap of nanoseconds. The likely cause is that the kernel unmaps a large file from the start, and so the mark goes last. A compare-and-swap in the interpreter has no guard at all,
as far as we know, so the manual states that limit. No run met it.

## Speed

The figures are nanoseconds of the whole JVM's CPU for a request. [The manual](../docs/specification/relay.md#what-it-costs) has the present ones. Two readings of the clock, at about 65 ns, are the floor.

| Change | Before | After |
|---|---|---|
| A lane keeps the array that it copies into, and the benchmark's heap is touched in advance. These were not timed apart, and the second changes only the benchmark. | 391, 500, 842. From 32 threads: 512, 581, 888 | 207, 212, 217, and 281, 419, 444 |
| Run the case alone, with 5.8 million requests of warm-up where there were 3.2. This was on another machine. | From 32 threads: 281, 419, 444 | 194, 208, 215, 229, 233 |
| Store a row word by word, with a new array for each row against false sharing. It was left out. | 194, 208, 215, 229, 233 | 174, 205, 208, 208, 236 |

## Tests that changed

The promise check's part `relays` now has a Java client wherever it had one in Go and one in Python, and pauses one more that has a listener. Its faults, limits and seed are the same.
An independent check found that as strict as before, and the tests of truncation and of the example stricter. It then changed those that a stall of 5 s, or another machine, could fail:

| Test | What could happen | Now |
|---|---|---|
| Most of `tests/relay` | The table ran out after 3 s, so a request had no stamp. | Their relay's table lasts 15 s. The tests of its end keep the real 3 s, and one allows no more, where it allowed 6. |
| A new or forked process has its arm at once. | A client waits only 1 s for its welcome. | It judges the first process that connects within that second. Python's own tests wait longer. |
| What a killed client held is declared. | On over 32 cores, its rows could fit in its file. | It has more rows than any new file holds. |
| The examples | One stalled search moved the callers' truth from -31 ms to -25, which is past the limit. | Like the seals, the truth leaves out a search that began in another block. The run starts 4 s later. |
| The promise check's files left | It could look before the cut that removes a late client's file. | It waits up to 20 s. |
| Two of its lies | Each could fall where it was no lie. | One takes the request that went longest with no relay. The other is 1 s before a known sign of life, where it was 5 s before the seal's. |

Another independent check found that these ease no promise. The tests of a table's end, the examples, `test_deploying.py` and the promise check all keep the real 3 s, and a longer table
makes it no easier to hear of a halt. Both lies are still lies, and the second is finer. Three changes were not listed:

| Test | Change | Judgement |
|---|---|---|
| Every row counts once. | It waits for the clients' files to go. | As strict, since no time is promised. |
| `test_deploying.py` | It waits for treatment. | As strict, since it tests only that the relay serves. |
| A callback gets control while there is no relay. | Treatment had only to come at some time after the relay's return. | That would pass a callback that then fell back to control for good. It again needs treatment to be the latest call, and waits for that. |
