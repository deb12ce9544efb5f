# The stricter harm watch suspends two kinds of sound run

**Found by** a model tester of the fixes to the harm watch.

**How it showed.** With 5% infinite values in both arms, 6 of 14 runs that began on treatment were suspended and blamed, where 0.6.0 suspends none. A mean of 1 that comes in a batch every 10 s broke `halt_below = 0.7` in 10 of 10 runs, against 3.

**Cause.** `Bars.set_for` takes an unknown share of infinite values for 0 under treatment. `Bars.without_strays` probably clips each batch as a stray value.

**Fix and tests.** See [the infinite values](usual-infinities-suspended.md), and [the batches](lumps-suspended-sound-runs.md).
