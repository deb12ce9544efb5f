# The daily cycle hid hangs that nobody counts

**Found by** a model engineer, in the calibration's fleets.

**How it showed.** At the default lengths, a treatment that left 4% of its requests hanging shipped in 11 of 20 runs of 14 days, and one that left 2% in 16.

**Cause.** Such a run has under 20 short pairs, and traffic moves by up to 8% between two of its blocks. The check `traffic` took that for noise, so its standard error was 1.5%.

**Fix.** The blocks on either side of a pair give the slope, which is taken out where that lowers the error. The error is now 0.37%, and those runs ship in 0 and 2 of 20. All 20 sound ones still do.
A fit of the whole series with daily waves gave 0.35%, but rests on a model of the noise. The fitted predictions of the effect need 30 pairs.

**Test.** `test_the_daily_cycle_hides_no_hangs_that_nobody_counts`.
