# Long holds: testing the short blocks against them

This was the design of the first release. Its schedule lives on as `coin = "matched"`. [The mixed coin](mixed-coin.md) says why its analysis was replaced.

**Problem.** Carry-over much slower than a block looks flat inside it. In cache case C at 60/30 the short blocks were 78% too
high. Holds see it, but they are few and noisy: a difference across twelve hours, three or four
times for each match. All figures are from `python -m calibration`, on 200 or 300 seeds that the published figures do not use.

**The schedule** had to be fixed first, since it can never change under a running experiment. A hold is a run of ordinary
blocks, so nodes and the ledger know nothing of it. The analysis finds holds by their arms, so an edit can only waste the one in
progress. Holds shrink below twelve hours before they vanish, down to eight blocks, which also gives compressed-time runs their holds.

## What we got wrong

**1. Holds are locked to the day.** The first version (`f472a1b`) compared the holds with the short blocks' effect over all hours.
Their kept halves are always hours 6-12 and 18-24, and a connection pool queues only at the peak. With a 5-minute autoscaler at 60/30 the
short blocks were right to 2%, the holds "disagreed" in every run, and only a second false alarm (drift within the hold) kept the
wrong answer from being published. The target of "withheld or near the truth" was met at 100%, for the wrong reason.
We had guessed that two windows twelve hours apart cancel the daily cycle. They cancel only its first harmonic.

The fix subtracts the cluster's own short-block effect at the same points of a round. That case went from 100% withheld to 1%.

**2. The fix hid a real bias.** With a 60-minute autoscaler at 20/5 the short blocks are 17% high, and runs that were withheld or near
the truth fell from 100% to 63%. We had counted the effect's daily swing as error in the subtracted term, though it recurs every day.
Centring it on its mean at that point of the round cut the SE of the test by clusters from about 0.32 to 0.12, and gave 97%.

**3. Request weights make a weak test.** One cluster has a quarter of the traffic, and so most of the variance. The answer must be
weighted by requests, but a test for "is there slow carry-over?" need not be.

| Test of disagreement | Case C, 60/30: withheld or near | With twice the noise |
|---|---|---|
| By requests, at 2% | 96.5% | 47.5% |
| By requests and by clusters, at 1% each (`51c9b43`) | 100% | 93% |

We kept both, since a bias in the big cluster alone would escape the second.

## Choices that follow from the error budget

- A chance disagreement picks out a run whose holds are far from the truth, so an ordinary interval from them would nearly always
  miss, and A/A verdicts would pass 5%. An answer from the holds therefore gets a twentieth of the error. The cost
  was `undecided` in 12% of case C's runs when we measured it.
- The variance of the held rounds alone has about six degrees of freedom, by the weights. The unheld rounds have the same
  noise, and using them gave 17-31 in the pool case. We take the larger of the two variances, since an effect that differs by day shows only in the held rounds.
- We considered widening every interval by what the holds cannot exclude. In a typical sound run that is ±0.146 against ±0.010, which
  would give up the whole gain of short blocks. The verdict states that bound instead.
- Before the planned end, the short blocks are sure of themselves long before the holds can object. So an early verdict waits until
  the holds alone agree with it.
