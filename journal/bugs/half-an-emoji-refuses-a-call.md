# Half an emoji got 400 for a whole record call

**Found by** a model tester of the clients.

**How it showed.** JavaScript's `slice` can cut a label between the two halves of an emoji. The agent then refused the call, with every measurement in it.

**Cause.** JSON allows the escape of a lone surrogate, and the decoder does not.

**Fix.** Such an escape becomes U+FFFD first, in record calls and in evaluations.

**Test.** `test_half_an_emoji_costs_no_measurement`.
