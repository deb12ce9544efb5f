# A takeover, a drained region and a negative level in the harm watch

## A takeover began a harm's count again

A watch stored its scores only while watches were dying young. So an ordinary takeover in the first half minute of a harm delayed its suspension.
Now a watch also stores them whenever a treated cell becomes bad, or gets a third of the way there. That is two or three writes for each harm, and none in a calm run.

| The watch moves, in seconds after the harm began | None | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Suspended after, before | 35 | 30 | 40 | 40 | 50 | 50 |
| With the scores | 35 | 20 | 30 | 30 | 35 | 40 |
| **Chosen:** and the new watch knows that their start was seen | 35 | 35 | 35 | 35 | 35 | 40 |

The middle row suspended too soon. A new watch has no patience with a harm that it finds under way, since it cannot tell its age. With the scores it can.

A watch that moves every 45 s or less, for three minutes, still puts the fleet on control. We considered handing on the watch's age with its scores, and did not.
A new watch takes its first totals as a baseline, so it misses whole reports, and cannot add up missing traffic. An inherited age would claim a watch for hangs that nobody keeps.
That needs the owners' last totals to be handed on too.

## A drained region suspended the whole fleet

If the drained clusters had most of the treated traffic, the suspension covered every cluster, and lasted six hours.

| Rule | Outcome |
|---|---|
| No suspension if clusters on control lose their traffic at the same moment | Not built. A treatment that hangs a region's shared backend sends the same numbers. And in a hold of the whole fleet, no cluster is on control. |
| **Chosen:** if the other clusters gain over half of what was lost, suspend only those that lost it | A drained cluster has no requests to lose. A treatment that makes a balancer drain its clusters is still halted. |

Traffic that moves to clusters outside the experiment still looks like a hang.

## A negative level was its own bar

A cluster that has shown a metric only under treatment may be ten times as bad as its peers. For a negative level, the formula gave the level itself. Such peers now give no bar.

## Nodes that start seconds before the experiment

This stays open. Before an experiment, the servers keep totals by the minute, so 200 requests may be two seconds' worth or fifty-five.
Dividing by the time since the minute began gives 40 a second where the truth is 100, and 3.6 if they began late in it. Taking more than that floor would make a burst at start-up
usual, and suspend a healthy run. A total hang is caught at any floor over one request a second. A partial one waits for the first bin of two minutes, or for control.
