# The watch's rules for missing values and new nodes misjudged four kinds of run

**Found by** a model tester of the harm watch's fixes. [Two more](lumps-suspended-sound-runs.md) concerned lumps.

| How it showed | Cause | Fix |
|---|---|---|
| A cluster that never has a value for a metric was suspended. | It was judged by peers that have values. | Peers say nothing of missing values. |
| A restart suspended a metric that had had only `None` on control. | That was not stored. | It is stored with the usual levels. |
| At under one request a second, fifty times the latency ran on after the two minutes of control. | A correction needed 100 measurements. | Twenty overrule a level that only treatment has shown. |
| One quick minute on control made a slight cost twice as bad. | Control needed only to be better than what was usual. | It must be twice as good as treatment had been. |

**Tests.** The last three in `tests/halting/test_cannot_judge.py`, and the quietest cases of its first.
