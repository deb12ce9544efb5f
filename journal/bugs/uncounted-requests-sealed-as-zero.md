# A node that had stopped counting its requests sealed zeros

**Found by** a model tester of the clients.

**How it showed.** A node recorded, and later tracked by a stamp. A block with 188 measurements had `begun: 0`, where null was due.

**Cause.** Whether a stream counts its requests was a bit that never went back.

**Fix.** From [format 6](../format-6.md), a batch with rows and no count clears it.

**Test.** `test_a_stream_that_has_stopped_counting_its_requests_has_not_counted_zero`.
