# Baggage in 300 bytes, in three languages

## The problem

A member held every stamp in full, and was signed for each request. With a hundred experiments it had 2,991 bytes. Go and Java had none, so a mix of arms between languages went unseen.
A callee must keep exactly the stamps that its caller had too, and the two may know different experiments. That leaves 15 bits for each.

## The options

Only the last was built. [The protocol](../clients/README.md#baggage) defines it.

| Option | Result |
|---|---|
| One digest of all stamps | One halted experiment would exclude healthy traffic from all the others. |
| Arms by position, with a digest of the names | Exact until the lists differ, and then it must exclude everything. |
| A sketch of the differences | Exact for a few, but many experiments flip at one instant. |
| A Bloom filter | It now and then lets a real mix of arms pass. |
| **A hash of each name, with arm, block and version in its last bits** | The caller picks a salt under which its names differ. So another arm of an experiment that it knows never passes. |

With a hundred experiments a fingerprint has 13 bits of the name, 4 of the arm, 1 of the block and 2 of the version. So the same arm passes two blocks or four versions away.
With up to 25 it has 62 bits. A name that only the callee knows matches any one fingerprint once in 2²⁰. If that is of a shared stamp, both are excluded.
Only where it is of an experiment that the callee lacks does it pass.

We kept the block, though the same arm in the next block is no mix. Without it, whether a request is excluded would depend on the arms that were drawn.

The relay posts each span's fingerprints, so they are encoded only in Python. The tag is HMAC-SHA256, since Go and Java have no BLAKE3, and so the SDK no longer needs that.
The time is in whole seconds, so a cluster sends one text a second, which each process makes once and checks once. What fails its check is not remembered, since its key may come a moment later.

Release 0.7.0 and this one ignore each other's members. Sending both would have kept the old size for a whole release, so services that call each other are upgraded together.

## What it gains

Microseconds added to an ASGI request, with baggage in and out, on a busy machine where the floor was about 2:

| Step | One experiment | A hundred |
|---|---|---|
| Before | 69 to 79 | 162 |
| [The middleware in C](middleware-cost.md) | 42 | 118 |
| This format | 10 | 10 to 12 |

Where the floor was 1.2, both took 6.1 at best, and 8.8 with another's member to check and pass on. The goals were 5 and 8. The middleware itself takes 3.8 of that, and the rest is seven calls in Python.
