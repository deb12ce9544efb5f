# Fleet time never goes back

It replaces "Going back" in [the first design](fleet-time.md). [A later rule](no-clock-on-its-own-word.md) replaces its jumps ahead, and lets an operator go back.

## Problem

Four faults had two causes. A deliberate jump back excused an accidental one, and one server's word was enough.

- A keeper's clock leapt 600 s, and in 4 of 20 seeds the fleet followed it and sealed blocks empty.
- An owner's leap left its nodes with no stamp for up to a minute.
- A server that woke alone gave nodes its old time, since its door stopped waiting for a check after 0.7 s.
- Servers that restarted beside it kept that time, if their wall clocks were behind or time had been set back within the hour.

The rules were in one class with 28 attributes, among its I/O.

## What each change does

| Change | What it ends |
|---|---|
| No jump back, and so no note of one, and no excuse for an earlier time | Restarted servers that kept the old time |
| A vote in which the keeper has one voice | A keeper that is apart, either way, by any amount |
| A door holds a Pong that would set its node back until a second server agrees, with no time limit | The server that wakes alone |
| A process whose clock may have leapt drops its time | The grants and seals made in the second before the vote, and leaps with one server, or with one of three down |
| A restore judges "over" by the seals | The verdict that was lost after a jump back by 0.4.0 |

These were built together, so the table gives each one's tests, and no separate runs.

## Options

**Who notices that a Pong is behind.** A throwaway had the node do it, and ask again. The door can see the same from a Hello's time and a
Ping's clock. That covers old nodes, and clients in other languages. A Ping that is 50 ms quicker than any before costs one needless check.

**Two servers that disagree, with the third down.** 0.5.0 asked whose wall clock bore its time out. That misleads once fleet time is
ahead of every wall clock, which can now last. The later time wins a tie. It is safe only because a server that has leapt has no vote.

**A leap.** A vote alone leaves up to a second in which owners use the wrong time. We weighed three ways to close it:

| Option | Outcome |
|---|---|
| Subtract what the wall clock did not see | A stall during which the wall clock steps back looks the same, and time would go back. |
| A state that keeps the time but gives none | It needs its own rules for when every server is in it. |
| Treat it as a restart, or a reboot if the wall clock disagrees | Chosen. Those rules exist: borrow from a peer, carry on, or ask the nodes. |

Both clocks usually come from one counter, and leap together. So any gap of 15 s between two looks at the clock counts too. A shorter limit would
make an overloaded server drop its nodes. A shorter leap of both clocks is left to the vote.

**A restart beside a woken server.** We first refused only a time from before the restarted server left off. Once the woken one's clock had
run past that point, its time was taken after all, in all six cases that we tried. So a time that lacks a majority, and is behind the
borrower's wall clock, now waits 3 s for a node to side with that wall clock. That alone mended none of the six: the nodes were all
waiting at the woken server's door. So that server passes their word on. That still failed with fleet time far from the wall clocks,
so the bookmark says how far, and the borrower allows for it.

**Jumps ahead** can no longer be undone. A lone server with no experiment used to follow a clock that was a month ahead after 20 s. The limits for a reboot now hold
there too: a day for a majority, and 15 minutes for one clock.

**An idle install** at first still believed, at a start, any clock that held for 20 s. An independent check on real servers found that wrong both ways.
A boot with a clock a year ahead kept that date for good. And after a pause of an hour that the monotonic clock missed, `create` took a
start 8 s ahead and ran nothing, where 0.5.0 ran it on time. A long stop and a clock that is ahead look the same, so one must give way:

| Option | Outcome |
|---|---|
| A longer limit for idle starts | It must admit a night, so it admits the commonest wrong clock, which is some hours ahead. Not built. |
| Ask the kernel whether its clock is synchronized | A container or a laptop may never say so, and needs another rule anyway. Not built. |
| One limit everywhere, lifted by an experiment that starts later than the wall clocks | Chosen. Whoever wrote that start has borne them out, and time must get there anyway. |

`create` makes the jump before it stores anything, so its checks and its entry in the history have the right date. Until then an idle
install lags, and `status` says so. Both cases above now end on time, as does a reboot after a week, with one server and with three.

## The price

A date that was accepted too far ahead stays, less 21 s a day. The way out is a restore from before it, which running nodes survive.
We first wrote that an emptied install would do as well. It does not if it was born with the wrong date: grants are ranked by the
wall clock at its birth, so running nodes refuse the new ones.

A wrong clock still needs no `--accept` to leave its mark in three cases: an install that is made with it, a step within the limit, and
a step towards an experiment that waits.

If 0.5.0 set time back while a server was down, that server's bookmark is ahead, and it took the others ahead if they restarted with it.
0.5.0 left a note of each such jump, so a bookmark that was stored before that note is void. No time is compared, so it excuses no woken server.

A node that a restore sets back takes its grants for expired until a Pong at least 4 s later. An idle one pinged only every 10 s or so, and a
test on a busy machine lost 100 rows as `expired`, 13 s after the restore. It now pings as soon as those 4 s are over.

The ledger's `Rewind` stays. Logs that earlier releases set back need it, and so does a lone server whose clock has stood still.

## On real servers

Three servers ran 19,200 rows in 2 s blocks, while each one's clock leapt 600 s in turn, and then one woke alone from a pause of 20 s.
Every row was counted once, none was late, 56 were excluded as `clock`, and `audit` passed. A rolling upgrade from 0.5.0 gave the same, with 13 excluded.
The seeded simulation steps servers' wall clocks and reboots them, but never freezes their monotonic clocks or makes them leap. Only the tests do.

## Tests

| Removed or changed | What replaces it |
|---|---|
| `test_time_goes_back_only_once_no_block_can_be_reopened`, `test_time_does_not_go_back_while_a_refused_request_could_still_arrive_again` | `test_time_never_goes_back_even_at_an_operator_s_word` |
| `test_it_is_refused_while_an_experiment_runs` | `test_a_jump_back_is_refused` |
| `test_time_jumps_only_once_the_blocks_that_wait_for_a_backlog_are_sealed`, with clocks behind | Time now stays. |
| The other cases of `test_set_back.py`, and `test_a_clock_that_was_ahead_expires_no_later_block` | The same checks, after a jump that the test makes as 0.5.0 did |
| `test_a_server_that_was_down_as_time_went_back_takes_nobody_ahead` | `test_a_server_that_was_down_as_0_5_0_set_time_back_takes_nobody_ahead` |
| `test_an_operator_can_bring_back_fleet_time_that_went_ahead`, and `test_clock_put_right.py` | `test_a_date_that_was_accepted_too_far_ahead_is_undone_only_by_a_restore`, and the same agent across a restore |

An independent check read each of these against the test that it replaces. One was weaker: the test of the server that was down had lost
its cases in which the others restart. They are back, and pass. No limit, timing, workload or seed of the rest was eased.
A later one found the split of `test_leaping_clock.py` into ten parts as strict: it has the same 60 seeds and limits.
