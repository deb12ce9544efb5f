# Neighbours that fitted an incident convicted a harmless experiment

**How it showed.** One experiment of fifty on a cluster made every request fail for five blocks. A harmless one, which was suspended beside it, ended `harmful`,
though only one of its pairs differed. Its check `minutes` said that the washouts added 8.3 points of errors, "give or take 3.6e-10".

**Cause.** We first blamed the suspension, which played no part. Only two washouts differed from their blocks, at the incident's two ends, and both were on treatment.
The fit picks the neighbours that best explain the washouts, and among fifty, one or two often match two values exactly. That left no residual, and so no error.

**Fix.** In the washouts, neighbours may explain an effect away or add doubt, but never prove one. The estimate is the one nearer to zero, with them or without.
Its error is the larger of the two, and at least what they would have added to the effect.

| `harmful`, in 200 runs of 14 pairs with no effect | Before | After |
|---|---|---|
| That incident and those arms, beside fifty with random arms | 21 | 0 |
| An incident at random, beside fifty | 2 | 0 |
| The same alone | 0 | 0 |

It changed no final verdict in 360 runs of 14 days beside one or ten neighbours that act, with a 3% gain, no effect, or a gain that is taken back.

**Tests.** `test_neighbours_that_happen_to_fit_an_incident_in_the_washouts_convict_nobody`, and the twin after it, in `tests/analysis/test_neighbours.py`.
