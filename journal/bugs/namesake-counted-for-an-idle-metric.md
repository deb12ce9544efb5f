# `total_errors` was counted as `errors`

**Found by** a model tester of the connectors.

**How it showed.** A process exported deltas of both. Each block had 43 errors for 3, and nothing was named.

**Cause.** An OTLP metric answered to its name without any "total", unless the same export had a metric of that very name. An export of deltas
leaves out a counter that did not move.

**Fix.** A "total" inside a name is only ever moved
to its end, as Prometheus does, so `total_errors` answers to `errors_total` and not to `errors`.

**What failed.** Two tries remembered each source's nearest spelling. Model testers showed that a counter then read 0 after a rename in one deploy, and then in two.
That hides errors, so it was undone.

**`errors` beside `errors_total`.** No deploy keeps a connection, so on the connection that had the nearer spelling, the other is left out. Anywhere else the other counts, so that no rename hides errors, and
it is named once the source has shown both: in one export, on one connection, or by turns. Until then its bytes are those of a source that has only the one, or of a plain rename.

**Cost.** A rename in two deploys, of deltas and under a lasting id, is named until the agent starts again.

**Test.** `test_a_name_clash_is_not_counted_in_an_export_that_lacks_the_metric`.
