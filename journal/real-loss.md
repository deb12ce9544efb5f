# What was really lost, and under which arm

**Problem.** Seals name a silent node for as long as the roster waits for it, and the analysis took each name for a busy node that had
lost the whole block. Two deploys that lost 0.5% were "57% lost". Worse, nodes that treatment killed stayed missing in both arms,
so the arms looked alike and the verdict was `better`. Late rows were ignored.

## How much a silence lost

A machine that vanished loses its last batch, and its traffic moves. A node that is cut off loses everything. The roster cannot tell them apart.

| Option | Why, or why not |
|---|---|
| Shorten the time for which seals name a node | It needs new seals, and is still wrong by `missing_after` over one second. |
| Take the cluster's shortfall in requests, up to the named share | Not built. Clipped noise is a bias of about 0.4 standard deviations in every block of an old seal, and a real shift in retries would show as loss. |
| The last batch, unless late rows, a clear dip or a wholly silent cluster show more (chosen) | It works on old seals. A cut-off that is too small to dip is still seen as a death, and by `traffic`. |

## Counting deaths

Since a death loses almost nothing, no bound on the loss will ever stop a treatment that kills nodes. It needs a count of its own.
Nodes die in clumps (a machine, a rack, a deploy), so the unit is the toss, which makes a sign test exact whatever the clumping.

**Wrong guess: that a node's last report dates its death.** A node that dies at the flip last reported in the block before. We moved each death one
batch interval later, and on a real server six kills at flips still came out as 4 against 1 (the sixth preceded the first block): one report was 1.06 s old.
No single shift suits both a kill at the flip and one at the block's end, so the test is made at three. In real blocks the three agree.

**Wrong guess: that the old count for lost blocks (4 to 0, 6 to 1, 8 to 2) would do.** The first run of the changing fleet had 15 machines vanish at random,
11 against 3, and was withheld. Share of 1,000 simulated runs on 8 clusters in which deaths are called one-sided:

| Random deaths, and deaths by treatment | 5 and 0 | 15 and 0 | 150 and 0 | 0 and 4 | 15 and 15 | 150 and 50 |
|---|---|---|---|---|---|---|
| Old count, 5 s blocks | 6.1% | 7.3% | 1.4% | 87% | 66% | 76% |
| `3n + 4` against `n`, 5 s blocks (chosen) | 6.1% | 1.8% | 1.4% | 87% | 56% | 76% |
| Old count, 20-minute blocks | 2.8% | 2.6% | 0.1% | 99.5% | 67% | 89% |
| `3n + 4` against `n`, 20-minute blocks | 2.8% | 0.8% | 0.1% | 99.5% | 67% | 89% |

So a treatment that merely doubles a small number of deaths can pass. Catching it would withhold far more sound runs.

## A sense of size for traffic

A large fleet sees a shift of 0.2% in retries clearly, and the check then withheld a 2% gain in 99.5% of our runs. The textbook answer is
Lee's bound: trim that share of the worst requests from the fuller arm. On a latency with a long tail we worked it out as about 3% of the mean, so it would still withhold.
The same trimming moves *ranks* by at most half the share, whatever the tail, and a real gain moves them ten times as far. So with histograms the check asks
about ranks. It still catches a treatment whose only effect is to drop the slowest 0.2%. In a file those two worlds give the same counts and sums, and
we suppose that an absent request was four times the mean.

## A sense of size for outages

We first could not reproduce "four outages withhold a third of true gains": with outages at random times 93-97% were `better` already. It takes outages that come
with bad neighbours, as in an incident, and that take one arm. Three of four then fall in treatment in 31% of runs. No size of supposed disaster separates that from
a single cluster that treatment breaks, where the lost blocks would have to be *worse* to overturn the verdict. What separates them is that control suffered too.
All figures are from 200 runs under the matched coin: `better` on a 1% gain for the first three columns, and withheld or near the truth for the last two.

| Rule | Big cluster, in incidents | One arm, in incidents | One arm, any time | Treatment silences the worst 1%: 1 cluster | 4 |
|---|---|---|---|---|---|
| Before | 75.5% | 63.0% | 85.5% | 91.0% | 100% |
| An outage that spans both arms is an accident, and `loss` counts by toss (`3eafbd4`) | 76.0% | 40.5% | 49.5% | 91.0% | 99.5% |
| `loss` counts by time again. Control's outages excuse treatment's if as strained as twice its least. No disaster under 0.1% of requests | 86.5% | 87.5% | 90.0% | 89.5% | 95.5% |
| As strained as twice its mean. No disaster under 0.25% (`da0a3a0`) | 98.0% | 78.0% | | 90.0% | 96.5% |

**Wrong guess: that finer units are always better.** Counting lost blocks by toss is exact if accidents ignore the arm, but one outage that takes all of an arm's
clusters then looks like twenty. Deaths stay by toss, since a treatment may kill every cluster's nodes at its first flip and never again.

## Nodes that report every ten seconds

A whole interval for each death would now overstate the loss about twofold, so a death costs half of it. Seals of format 1 keep the one second at which their
nodes reported. Since every node also reports just after a block's end, a death seldom crosses that end, and the middle dating moves only the deaths whose last report
fell within that window.

## One outage in a hold

Under the mixed coin, a round is one toss for each match, so an outage that took the treated half of the fleet counted as twenty events again. With four outages a run, `loss` withheld 4% of
2% gains, and only 88% were `better`. Its error is now the larger of those by toss and by time. On new seeds, `loss` withheld 0.5%, and 91% were `better`.
