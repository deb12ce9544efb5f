# Teams saw other teams' words, and not their own cluster's treatment

## Found by

Model testers of credentials, and of the page.

## How it showed

A team's `pause` printed another team's cluster and reason. Its pages had another team's pattern, and the install's count of nodes. A credential that was issued after a run read a neighbour's name in `status`. And `status` hid a shared experiment that had the team's cluster on treatment.

## Cause

Each answer applied the scope in its own way, or not at all. A stored headline hid only what the credentials of that time could not see.

## Fix

Every summary for a team passes through `team_view`, and `list` and `status` have all that it may stop. A history keeps only its own clusters' patterns. A new team has the headline worked out again.

**Still open:** a pause that 0.8.0 stored keeps all of its patterns.

## Test

`tests/simulation/test_on_call.py`, `test_a_history_has_only_the_patterns_of_its_own_clusters`, `test_a_new_team_has_the_stored_headline_worked_out_again`
