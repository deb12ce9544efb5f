# Holding the record against the promises of 0.6.0

Seals now count deaths and unrecorded requests, time never goes back, a losing arm halts, and `wait` judges loss from the logs.
The promise check held the record against none of these, so it gained the parts `endings`, `clocks-behind`, `losing-arm`, `wholeness` and `zones`,
each with planted lies.

## What it found

| Fault | Fate |
|---|---|
| A door that was preempted overstated how long it had held a Ping, so sound batches were excluded as `clock`. It showed only on a busy machine, in 4 of 14 runs. | Fixed |
| `exec` lost the count of open requests, with no death to show it. | Fixed, unless the spool's page is full just then |
| A treatment that was 25% worse was withheld for `contamination`, and so never halted. | Fixed by [the new rule](lasting-verdicts.md) |

After the first fix all 42 runs passed, on seed 2710 at d74929c9. After the second, 11 of them were repeated at 15f2ce76, and passed.

## Checks that changed

An independent check read each.

| Check | Change |
|---|---|
| `halts` | A change for cut-off regions had let a healthy `halt` exit with 1 unnoticed. An exposure needs a fault again. |
| `pages` | It accepts the grid's new state, but only drawn as treatment, and where the seal has suspended rows. That state is drawn for open blocks too, so it says nothing of sealing. |
| The lie about newborns | It could be empty. It now removes a newborn from every roster. |
| `unrecorded` (new) | After its first trial failed, it excuses a killed process's last 13 s, since that count is as of its last batch. The manual states the limit. |
| `losing-arm` (new) | **Its workload was eased after its first trial failed:** it lost its slow and mixed requests. It has them back now that a loss halts in spite of contamination, and passes on three servers. |
