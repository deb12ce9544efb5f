# Quiet times

**This feature was taken out before any release had it,** since this round adds none. What follows describes it as it was built.

## Problem

A team will not run an experiment through weekends or a sale. `pause` is the wrong tool: a person chooses its hours, so the verdict must distrust them,
and it breaks the hold that it falls in. Hours that the file names in advance can be neutral.

## The schedule

| Option | Outcome |
|---|---|
| Paint control over the usual schedule | Not built. The longest hold is 107 hours, and a working week has 104, so a weekend nearly always cuts it, at worst into two of about 22. |
| Stop the schedule's clock | Not built. The same cut leaves at least 53 hours, but quiet nights would give seven days of treatment in a row, and then two of control. |
| Lay the holds around them | Chosen. The usual rounds stand until the first that would break, so an edit that adds a sale next week leaves this week alone. |

We store blocks, and not instants. The grid is fixed once a block is frozen, so they say the same, and an edit can keep the frozen part as it was.
Without that, an edit which removed the weekend in which a run began would have skipped the ramp.

The first layout cut each free stretch into holds of the usual 31 hours, and left an odd one in short pairs. From some starts that gave a single round.
Trying shorter holds for what is left, and a shorter hold after the longest, changed these (4 clusters, weekends; 60 and then 150 tuning seeds):

| Case | First layout | Chosen |
|---|---|---|
| A 5% gain is found | 73% | 86% |
| Crashes after 45 hours on treatment ship | 13% | 0% |
| A hang in hours 14 to 20 of each hold, among dips, ships | 25% | 8% |

## The analysis

No number reads a quiet block. It is on control by the calendar, so a calm Sunday or a sale would pass for an effect. The fleet's series bridges it, and the
noise is measured without it. Closing the gap instead would put each hold's flip on a jump in the noise, which the fit takes for its best evidence.

Three things went wrong at first, all because an empty block on control was taken for a sample of control:

- We kept control as its arm, like a pair that is set aside. Treatment then seemed to lose more blocks, and 7% of sound runs were withheld. With no arm, none was.
- The test that shifts the schedule in time moved flips into hours with no deaths, so the true flips looked deadly. Plain churn withheld 8% with weekends, and
  15% with nights. Shifting only the free blocks gives 0.7%.
- In a screen, the harm watch proved every candidate harmful on a Monday, against the weekend's control. It now leaves those blocks out.

Between quiet nights a hold has 12 to 15 hours, and a gain that goes in its last two shipped in 19.7% of 300 runs. The vague wait, which ends at any time from 5 to
12 hours, took too little of it back. Where every stay is that brief, it now ends from 10 to 12. That gave 11.5% on 200 tuning seeds (12.0% from 8 to 12), and 9.3% on 300 fresh ones.
It costs 5 to 10 points of power for a 5% gain on four clusters.

## Quiet nights cannot see a leak

No hold outlasts a day, so harm that takes 30 hours has the data of a sound change. We could refuse such a file unless it gives `settles_within`. But that
asks for a word that the user may not have, and gives the same verdict. A run of three days has the same blind spot, and ships. So `create` says it beforehand,
and the first line names the longest time on treatment that was measured.

## A launch

It is a deploy, and to undo it each weekend would be a new experiment. So it stays on, but no stage begins in a quiet time.
