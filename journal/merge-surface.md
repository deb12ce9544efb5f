# The merge: commands, routes, page and manual

## Closed commands

`launch`, `rebuild`, `give-up`, `resume` and `homes` have no command, route or page. The routes for `homes` went with their checks and
the scanner's preference for a cluster's home, since nothing can set a home. The test of the OpenAPI document refuses those paths.
`init` is that of 0.7.0.

## Neighbours across teams

A verdict must fit every overlapping experiment, or its false verdicts return. It also names the one that could explain it, which could
tell a team another's names. `results` takes care of a caller by its own credential. The hard case is the stored headline, which goes to
`status`, the list and the webhook with no caller.

| Option | Result |
|---|---|
| Never name a neighbour in a headline | Four tests of 0.7.0 demand the name, and it is the useful part. |
| Store only names whose clusters are within ours | It needs no credentials. But nearly every install with two experiments would analyse each twice, and call its own experiment another team's. |
| Hide a name if any credential that may see this experiment may not see that one | Chosen. An install with no teams is unchanged. |

A credential that is issued later can read a headline that was stored before it, until the next pair is sealed, or for good if the run has ended.
With hidden names, an admin's and a team's reads of one experiment displace each other's cached answer.

`status` in 0.7.0 takes an unconfirmed experiment that its catalog lacks for one that a restore lost. A team's catalog lacks the
experiments that it shares with another, so those are now left out of its view of the reports.

## Stored headlines

Their key has the version, which is why the merge is 0.8.0. `tests/reports/test_briefs.py` holds that. Both lines stored `summaries/5.11`
with different columns, so this is 5.12.

## Tests that changed

| Test | Change |
|---|---|
| `tests/web/test_rollout.py` | Deleted with `launch`. |
| `test_openapi.py`, `test_teams.py` | They no longer call the closed routes. Every described route must succeed, as in 0.7.0. |
| `test_a_route_passes_on_the_neighbours` | It also has a team, and a neighbour that the team may not see. |
| `test_the_format_is_raised_when_a_summary_comes_to_hold_something_else` | It pins 5.12, with a relay's seal in format 7. |
| `test_only_the_experiments_of_a_reader_that_is_out_move` | The server that is out is of format 6, and not 4. Readers are dealt by the format that they write. |
| `test_export.py`, `test_forwarding.py`, `test_kept_panels.py` | Only their set-up follows the merged signatures. |
| `test_an_experiment_that_cannot_give_a_verdict_or_halted_itself_needs_attention` | It has the form of the parked work (bd0dd2e5). That watch probes at random times, so a verdict may halt first. The test asks the server which did, and demands that cause. |
| `test_status_says_when_no_shard_is_left` | It calls `of_limits`, which replaces `of_shard_limit` and warns from 80%. |
