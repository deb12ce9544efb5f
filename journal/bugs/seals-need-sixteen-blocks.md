# Harm that only seals show needs 16 blocks for a halt

**Found by** a model reviewer of eased tests. It stays open, and has no fix within the promised 1% of false halts.

**How it shows.** An older test asked for a halt after 8 blocks on one cluster, and after 4 on two or twelve. Blocks of a minute or more are suspended long before, so this concerns shorter ones, and at most 8 minutes of harm.

**Why.** A job that runs in every other block gives the very seals of plain harm for as long as the coin puts treatment there. That is four tosses on one cluster, or 6% of harmless runs, and two tosses on two
matched clusters, or 25%. No rule on those seals can halt the one and spare the other. `test_a_halt_within_eight_blocks_would_end_too_many_harmless_experiments` counts them.

Twelve clusters have six tosses a pair under the `matched` coin, so there a rule that counted tosses could halt after 4 blocks. It was not built: the default coin has one toss a pair after its ramp.

**Test.** `test_plain_harm_in_seals_halts_within_eight_blocks` is expected to fail.
