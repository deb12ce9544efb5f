# The ask of a child that served one job was forgotten

**Found by** a model tester of the core.

**How it showed.** Every request of a forking server asked for its arm, and the verdict was withheld, since "no app asked".

**Cause.** A child told its parent only at its next request or row, and never of a request that it had inherited.

**Fix.** It tells at each first ask under a set of stamps.

**Test.** `test_the_ask_of_a_child_that_serves_one_job_counts`.
