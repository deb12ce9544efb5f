# A stopped target vouched for a renamed counter

**Found by** a model tester of clients and connectors.

**How it showed.** In a blue-green deploy both ports stayed listed, and the new process had renamed its error counter. With 20% errors on treatment, every seal had an unmarked 0, and it shipped.

**Cause.** A source's evidence for a name ended only with a later page, or with its stream. A listed target that does not answer has neither. Nor had one that passed to another agent.

**Fix.** A process vouches for a ratio's names only while it is being read. Any failed scrape ends that, and the next page restores it.
The zeros that are marked meanwhile still count once the cluster shows the name again.

**Test.** `test_a_target_that_is_still_listed_vouches_for_a_name_only_while_it_answers`, and the one after it.
