# An adopter with a vague time doubted every row

**Found by** the seeded simulation, once other changes had moved the history of seed 246.

**How it showed.** A node crashed with rows that it had not yet cut. Its adopter called just after all servers had been paused, when their time was 223 ms wide. The rows were excluded as `clock`, though they lay far from any edge.

**Cause.** A node that lives doubts only the ends of kept windows, which its grant tells it. An adopter threw its grant away, and so doubted everything.

**Fix.** The adopter takes the windows from its grant, if they reach back to the stream's watermark. We first had it wait for more round trips, but the servers' time stayed wide for over three seconds.

**Test.** `test_an_adopter_with_a_vague_time_doubts_only_the_ends_of_kept_windows` in `tests/node/test_slow_links.py`.
