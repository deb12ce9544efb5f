# Merging the servers' core

0.7.0 had fixed fleet time, clones and removed servers. The parked work (bd0dd2e5) had rounds, ticks, dealt readers, teams and regions.
The doors, ingest and placement take the parked shape, with each fix of 0.7.0 put back into it. Fleet time is that of 0.7.0.

## Fleet time: every server calls every other

The parked servers called four peers each, and the keeper passed on the others' wall clocks. So one server could speak for a majority of
wall clocks, and 0.7.0's tie between two times needs every live server's vote. That saving shows only at about 24 servers, so it is left out.

Five parked changes do not touch the vote, and stay: standing connections, a refused call as a sign of death, `clock` naming a stray wall clock,
a start that waits a second for a third wall clock, and each answer telling the number of its own server's inventory.
`test_calls_between_servers.py` runs nine servers, of which four have the same wrong time.

## A door's rounds and a leaping clock

0.7.0 doubts its time when a sweep, due every 250 ms, is 250 ms late. So it notices any leap of over 500 ms. Rounds come every 500 ms, which would
have made that 750 ms, and the two sides did not even share the field that held the last sweep. A door now also wakes halfway to each round, and does nothing but look at its clock.

## Shares of the shards

0.7.0 kept 256 spare shards for any credential but the one that had taken the rest. The parked shares gave each team 1,024, and put no limit on
a credential for every cluster, which is the one that every install starts with. So that one could again leave a team no shard.
Now, once a team has a node credential, such a node uses the share of the team that covers its cluster. The clusters of no team have one share together.

## Before format 7 is in force

One table, `formats.formats_needed`, says which format each new field of an experiment needs. `counter` needs only 5, so it is no longer refused beside a server that can read it.
The parked check knew candidates, and not a gauge over a counter, which 0.7.0 would have left out as broken. A team's credential is refused too.
Layouts and implied guardrails fall back to those of 0.7.0. The assigner names no readers until they write format 7, so the watch stays with the time keeper.
`halt_reason` is stored at once, since a halt must never be refused. A server of 0.7.0 that rewrites the history drops it.

## A node that hung up was named as a cut-off clone

`test_a_cut_off_clone_is_named_from_its_last_report_until_it_returns` failed after the merge. The first guess was the parked rounds.
But 0.7.0 fails it too, on 3 of 16 other seeds. A door closed its feed as soon as that had no node, and the last `Detach` could still be waiting its 40 ms to be written.
The owner takes a line that ends with its feed for silence. If the stream then went on elsewhere, seals named it as `lost` for a whole lease.
A feed now stays for a second after its last node. The new test hangs up at 50 phases of a round, and fails without that second.

## Fixtures of 0.7.0

`stored-0.7.0.tar.gz` has a data folder and a backup, and `sdk-0.7.0.tar.gz` the SDK. The experiment `gauged` has a gauge beside a target that is read every 40 ms.
So a flip leaves a doubt inside the guard window, which format 6 widens by the gauge's reach and format 7 does not.
The first try used `on_flip`, whose doubts all came after the flip, so it showed nothing.

Backups of formats 1 to 5 were made once by their own releases, and restored: the same seals, `audit` passed, and the open block had every row.

## The promise check

The parts `rebuild` and `homes`, and the launch in `candidates`, use only commands that are closed. They stay in history at bd0dd2e5. The simulation still rebuilds, and has homes.
Without its launch, `candidates` has two experiments, so the check asks for the exports of those two.
The part `upgrade` could not pass as parked: it allowed an error of 5% of a negative gain. It now takes the gain's size.
Nodes of 0.5.0 report no crash, for which 0.7.0 withholds a verdict. So where they stay to the end, the check demands that, for just their clusters, and the same effect.

## Tests that were changed or removed

| Test | What became of it |
|---|---|
| `test_few_peers.py` | It is `test_calls_between_servers.py`. The count of calls is eight a second for four, within the same tenth. The rest is unchanged. |
| `test_status_says_when_no_shard_is_left` | `test_shares.py` has it for the new limit: urgent at 5,120, and not at one less. |
| `test_one_credential_s_clusters_leave_a_shard_for_another_s` | The same nodes and answers, with shares in place of spare shards |
| `test_a_heartbeat_with_every_spare_shard_fits_one_transaction` | It has 5,120 shards for 4,352. |
| `test_a_node_is_granted_the_most_and_largest_experiments` | The parked bound, since a cluster now takes more experiments |
| `test_homes.py` | The refusals of the closed command are gone with it. The other cases ask the assignment. |
| `test_five_servers_keep_their_promises_while_a_home_is_destroyed` | The same five servers lose the same region, with no home, so no row is excused. |
| `test_idle_nodes_show_within_seconds_that_a_halt_has_reached_them` | It asks for 0.7.0's receipts, within the same 4.3 s. All eight are owed at the halt. |
| `test_writes_leave_a_member_that_is_slow_though_it_answers_in_time`, `test_rounds.py`, `test_stray_clocks.py`, `test_vouching_check.py` | Only their stand-ins changed. |
| `test_long_stops.py`, `test_split_live.py`, the toy size of `stores`, and the promise check's `fates` and `nothing_partial` | As in 0.7.0. The parked work had eased them. |
| The outside judge | It passes over implied guardrails when it checks the list of metrics. |
| `test_a_block_that_was_opened_in_format_5_seals_as_it_did_then` | The later block has format 7. |
| `test_one_process.py`; the toy run of `benchmarks.jetstream`; the rebuild in `backup_growth` | Gone with the benchmark; it needs NATS; the command is closed |
| `tallies` and `no_guessing`, in the promise check's part `loss` | 0.7.0 began to export a lost block's rows, and these checks took them for wrong tallies. Each such row must now have no tally, and the reason `lost_block`. |
| The simulation's check that an answer is what is stored | It leaves out the guardrails that the servers imply. |
| The simulation's check that a silence was long enough | In seed 319, three replayed connections used up a frozen node's three Hellos with no batch. So its adopter's, which crashed before any batch, did not end a silence of 15 s, as the rule of 0.7.0 says. The check excused such Hellos only for a dead node. It now also does after three replays. |
| The promise check's newborns | They load the SDK before their moment, and not in it. On a busy machine that took 0.35 s, so one was born after its boundary. |

## An adopter's vague time

Seed 275 of the simulation found a row that was excluded for a clock that was right. An adopter cut a dead node's last rows as soon as it had an Ack, with a time of ±1.1 s from an earlier
connection. It has no grant, so it knows no kept windows, and doubts every row. 0.7.0 has the same rule, and its seeds missed it. The adopter now waits for the next Pong.

## Implied guardrails took the room of open blocks

An owner holds a stream back once the open blocks could come to `OPEN_SUMMARIES` metrics. The two implied guardrails counted, recorded or not, so a backlog sealed in steps of half the size.
`test_bounds.py` and seed 70 showed it. Those two now count only while some open block has them. Replay does not depend on this.

## What the merged servers cost

Three servers took 2 million measurements a second from 3,000 real nodes in 40 clusters. The two releases ran by turns, on a 32-core virtual machine with a busy host. Cost is in CPU-seconds per million.

| Code | Values kept to 0.1% | Exact values |
|---|---|---|
| The merge | 0.164, 0.188, 0.186 | |
| 0.7.0, by turns with it | 0.284, 0.234, 0.281 | |
| Earlier, on a quieter host: the parked work | 0.113, 0.123, 0.125 (8a58ebf4) | 0.163, 0.153, 0.154 (a660370b) |
| 0.5.0, by turns with that | 0.328, 0.184, 0.183 | |
| The first working version, 4c2c752 | | 0.651, 0.506, 0.501 |

We expected about 0.14 against 0.225, or 62%. The medians give 66%, and both releases cost more than expected, so 0.14 itself was not shown.
In the merge's last run the fleet shed 1.2% of its load in its first 15 s, and the run took 30 s longer. Nobody traced that.
