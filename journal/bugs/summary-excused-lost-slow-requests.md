# With a Prometheus summary, hanging the slowest requests shipped as a gain

**Found by** a model tester of the clients and connectors.

**How it showed.** Treatment made nothing faster, and hung the slowest 0.8% of requests. It got "Ship it" for 6.6%, and `traffic` called the loss too few to explain that. With 4% hung, it shipped as 26%.

**Cause.** An agent gives each of a summary's rows its interval's mean. The check took their histograms for those of single requests. So any gain parted the ranks wholly, and no absent request could be far from the others.
A file had the same fault, from a guess that an absent request is at most four times the mean.

**Fix.** Only real single values bound an absent one. Without them, what treatment lacks is held to the share that is bearable for unrecorded requests.
`missing` and `exclusion` are unchanged: they lose a source's whole intervals, for which the spread of intervals' means is the right one.

**Cost.** With existing metrics or a file, a 10% gain that also clearly saves between about 0.06% and 1% of requests, such as retries, is now withheld.

**Tests.** `tests/analysis/test_unknown_values.py`. `test_without_histograms_the_shift_is_weighed_against_the_effect` rested on the guess: it let a file's 2% gain ship with 0.2% of
requests absent, which requests at eleven times the mean would explain. It now demands that this is withheld, and that 0.01% is still borne.
