# Checks that had been loosened, and what they hid

Seven checks had been changed until they passed. Each was put back, and the system was run against it.

| Check | What it had hidden | Mended by |
|---|---|---|
| No row from a good clock is excluded as `clock`. 5% had been allowed. | A new keeper stepped fleet time. | [Narrowing gradually](fleet-time.md) |
| A parent's and a child's counts equal the export's. | Each could count the other's losses. | See below. |
| A disk that refused a write acknowledges nothing. A filler had been added. | A small write overwrote the size that the next probe asked room for. So the disk opened, refused the large write again, and its shards were replayed, over and over. | A full disk remembers the largest refusal. |
| Clones' rows are in the seal or named. They had been exempt. | Nothing, in 1,004 restarts. | |
| Each kind of edge is judged apart. | Nothing. | |
| An overdue cluster shares a retention with a healthy one. | The [limit](retention.md) is real, but this workload passes. | |
| A flip is within 7 ms, written as a number. | Nothing. | |

A clone that dies before it learns that it is one is still exempt, as any node is that never registered. One seed showed the narrowest case: a power cut
took every batch in which the two had differed, and the twin had closed the stream.

## Whose rows were late

A forked child writes to its parent's stream, and a batch is answered as a whole.

| Option | Outcome |
|---|---|
| A batch for each child | Twenty children a second would make 200 batches a cut, where there is one. |
| Take the late rows to be the earliest | Wrong for a batch that holds an experiment's start, since rows before it are never late. |
| Cut batches at blocks' edges | A node that is cut off does not know the edges of a new experiment. |
| The answer says which times were late, and the parent keeps its children's times until then | Chosen. It costs 8 bytes for a child's unanswered row, and the answer grows only if a batch is partly late. |

The parent posts each living child's losses in shared memory before it posts the answer, so a child never takes a lost row for an acknowledged one.
Rows of one shape and one microsecond that fall on both sides of a batch's end could be swapped, which matters only if the two batches fare differently.
