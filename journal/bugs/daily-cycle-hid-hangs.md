# The daily cycle hid hangs that nobody counts

**Found by** a model engineer, in the calibration's fleets.

**How it showed.** At the default lengths, a treatment that left 4% of its requests hanging shipped in 11 of 20 runs of 14 days, and one that left 2% in 16.

**Cause.** Such a run has under 20 short pairs, and traffic moves by up to 8% between two of its blocks. The check `traffic` took that for noise, so its standard error was 1.5%.

**Fix.** The blocks on either side of a pair give the slope, which is taken out where that lowers the error. The error is now 0.37%, and those runs ship in 0 and 2 of 20. All 20 sound ones still do.
A fit of the whole series with daily waves gave 0.35%, but rests on a model of the noise. The fitted predictions of the effect need 30 pairs.

**Cost.** None that `sound/`, `nothing/` or the four-cluster cases of `unseen/` show, on 200 seeds each. A change that really moves traffic by 2% to 4% is now withheld with blocks of an hour, as it was with shorter ones.

**Test.** `test_the_daily_cycle_hides_no_hangs_that_nobody_counts`.
