# The spool, and who finishes a dead process's stream

## Problem

Blocks wait for every stream. A killed worker would hold up its cluster for `missing_after`, and lose its last second.
Someone must send its rows and close its stream, and no row may be sent under two numbers.

## Choices

**Any live neighbour adopts.** An `flock` on the folder says who is alive: it needs no timeout, and works across pid
namespaces. A sidecar would be one more thing to run, and "the next start" alone never comes for a scaled-down worker.
Probing every folder is quadratic when a machine has thousands of nodes, so a search tries one folder for each pid, and
all of them only every twentieth time.

**One record holds a cut's batches and the page offset.** With two files, a crash between the writes would either repeat
rows or skip them. Each record also repeats the stream's identity, so there is no third file to lose.

**Never sync.** A sync each second on every node would narrow only the power-loss window, and acknowledged data does not
depend on it. The price is that after a reboot the log may lack batches that the server has, and a page may have holes.
So the adopter gives uncut rows a number only in the same boot, and only after the first Ack shows that the server has
nothing beyond the log. Otherwise it says `lost`.

**Rows have no checksum.** It would be a second call on every request, to guard about a second of data that is only ever
read back within the same boot. A flipped bit in such a value would pass. Torn rows are caught, since the time is
a row's last word.

**When full, drop the newest.** Dropping the oldest would take away batches that the server may be committing. While
full, no batch is numbered and the watermark stands still. The drops merge into one span that the next batch declares.

**No mapped file on Btrfs, ZFS or bcachefs.** There a write over old data needs new space, so a full disk would kill the process
with SIGBUS. The price is that a kill loses the rows since the last cut. A container's overlay hides the file system beneath it.

**Fork.** The child closes its copies of the sockets, locks and maps, and never touches or frees the rest: finalizing the
inherited loop would edit the parent's epoll set. A fork waits up to 0.25 s for the background thread to reach `select`,
so that the child does not inherit a held OpenSSL lock. That last is a precaution; I did not reproduce such a deadlock.

## How far the tests can be trusted

I planted ten bugs, one at a time. The suite caught seven. It missed:

| Planted bug | Why it was missed |
|---|---|
| Trust pages after a reboot | The test's new boot had a shorter uptime, so the check on row times rejected the rows anyway. |
| Do not walk on from `tell` when sealing | Eight threads and 320,000 rows, at a 10 us switch interval, never hit the window. |
| Keep the page when the log cannot be written | The check against the server's `next_seq` hides it, unless the dead process's batch commits after the adopter's first Ack. |

Each now has a test that forces the case, and fails with the bug.
