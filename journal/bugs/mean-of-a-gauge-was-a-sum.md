# The mean of an exporter's gauge was its sum

**Symptom.** Six pods at 0.10 against three at 0.15 read as 0.60 against 0.45, so +50% shipped as -25%.

**Cause.** A source added up its series into one measurement, and the mean was over sources. An exporter for many pods is one source.

**Options.** Refusing every source with several series leaves no way to measure an exporter's pods. One measurement for each series of every gauge needs
no new field, but multiplies the rows of sums for nothing.

**Fix.** A grant's rule says `is_mean`, and then each series is a measurement, as in PromQL's `avg`. `Rules.measured_as` decides that for scrapes, exports, a central store
and `create --check`. A mean of `a + b` adds each source's two series first. If a term has several in one source, nothing says which belong together, so its values
are invalid and the check refuses it. A sum that shares its name with a mean gets the mean's rows, which have the same total.

An agent of 0.7.0 or earlier ignores the field, and still adds up. A mean over several series of one source changes its level when its agent is upgraded.

**Tests.** `tests/agent/series/test_means.py`.
