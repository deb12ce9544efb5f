# A job that keeps time

**Problem.** A job that hurts the fleet every three hours left a suspicion standing at the end of 41% of runs, so a true gain was not shipped. In a hold it looks just like a meltdown. Only control can clear it, and half of all runs end on treatment.

The job had shown its pace on control, so the monitor now learns it: three evenly spaced spells while no cluster is treated. A later spell is the job's if it comes within 45 s of the due time, and is no longer and not half again as bad.

We also ran a real meltdown beside the job, which nobody had. These are 14 days on 4 clusters at 60/30, with 20 runs of the meltdown:

| Design | Job alone: a suspicion at the end | Requests suspended | Meltdown halted | Minutes of it |
|---|---|---|---|---|
| Before | 8 of 20 | 7.7% | 0 | 1 to 28 |
| Suspend as before, and then excuse the job | 1 of 30 | 1.6% | 0 | 0 to 18 |
| Wait the job out, and do not count it as harm without treatment | 1 of 30 | 0.7% | 0 | 18 to 74 |
| **The same, and it does not refute a suspension in force either (chosen)** | 0 of 40 | 1.2% | 20 | 3 to 10 |

The second row met the figure that we set out to mend, and was wrong. Each suspension for the job ended the stay on treatment, so no stay reached the 12 hours that a verdict needs, and a meltdown that takes three hours was hidden for good.
In the third, the meltdown showed, but the job's next run always "proved" that the harm came without treatment.

**The price.** Real harm that begins at the job's due time, and looks no worse, runs for the job's length, at most 15 minutes. A job is not learned under a coin that always treats some cluster, and a server that takes over must learn it again.
One run of those 30 was halted falsely. Its job began just before the long hold on treatment, so it was never learned.
