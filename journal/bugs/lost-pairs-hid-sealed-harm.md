# One cluster's lost blocks hid the harm that another had sealed

The home of one cluster was destroyed, and `give-up` named its blocks 10 to 55 as lost. Meanwhile treatment added 15 ms in the other
cluster, which sealed every block. `results` left those 23 of 40 pairs out for both, and said "Ship it", "From 40 of 40 pairs".
A rollback, a restore and a rebuild dropped seals in the same way, whether or not the run was resumed.

## Options

| Option | Why, or why not |
|---|---|
| Leave out only the cluster's own pairs. | One answer, and more data. But the cluster then weighs less than it will in a launch, so its own harm is diluted. Not built. |
| Withhold after any loss. | A sound run would never survive a `give-up`. Not built. |
| Judge both ways. | Chosen, as for suspensions. See `analysis/verdicts/lost.py`. |

In the second answer a cluster has no arm in the pairs that it lost, as if an edit had taken it out. So its silence is no
hang in a hold, and its late data is no loss.

## Cost

Simulated runs of 14 days and four clusters, on the default coin, with two or three times the usual gain. One cluster lost 6 or 48 hours.
Of 99 that were `better` without the lost pairs, 97 stayed so. One became `undecided`, and one `withheld`.
With almost no effect, the second answer changed 2 of 308 verdicts: one from `better` to `undecided`, and one from `undecided` to `worse`.

## What is left

- A block whose partner in the pair is lost has nothing to be compared with, and counts in neither answer.
- Histograms are merged over clusters. So after a rollback, a pair that was sealed a second time is in the second answer's quantiles.
