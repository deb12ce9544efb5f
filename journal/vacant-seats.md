# Restarting while one member is dead

## The problem

With C dead, a restart of B left the install down until someone ran `recover`, and again at the next restart. Plain etcd is back in 1.5 s,
because it trusts B's disk. [The guard](etcd-guard.md) does not, so it waited for C.

It is tempting to trust A instead, which has been running all along. But A cannot tell a dead C from a cut-off A. B and C may have committed
writes that A never saw, and B's disk may have forgotten them.

## Options

Only the last was built. The others fail on an argument, and no measurement could rescue them.

| Option | Why not |
|---|---|
| Trust the survivor's log | See above. |
| Commit a key that says "C must not vote" | C's etcd may be merely cut off or paused. It never reads the key, and B would accept its vote. |
| Remove C, and run with two voters | Safe. But if B is then lost for good and C returns, A and C are no majority of {A, B}. The way out would be `--force-new-cluster`, which drops entries that A holds but does not know to be committed. |
| Remove C, and add a voter that nobody has started | Safe only while nobody starts in it. etcd gives a seat to whoever has its URL, so a C that was paused halfway through joining would take it by accident. |
| The same, with a second, random URL on that seat | Chosen. etcd refuses a member that does not name both URLs. `recover` can still give the seat to C. |

## Why it is safe

The claim: a start by the new rule loses no committed entry and forks no log, whatever has happened to the disk of the member that starts.
It is written for three members. `turn.py` counts seats, so five work alike.

A **witness** is a member whose etcd committed a barrier in its present run, and has run since. It holds all that was committed before that
barrier, and remembers all that it has acknowledged after. B starts without C only if A is a witness and says, after B's etcd has ended, that:

- the voters are A, B and a vacant seat V, with no learner;
- it has applied all that it knows to be committed, and its log holds no later change of members.

1. **Nobody has run in V.** A launcher passes V's second URL to etcd only when an operator has excused one of the other voters. A member
   that returns by itself removes V and joins as a learner. So nothing is ever acknowledged or voted for in V's name.
2. **So every commit under {A, B, V} needed A.** The same holds for {A, B}, the list just before it, which a leader may use for a moment longer.
3. **No later list has been in force.** A change away from {A, B, V} must be committed under it, so by 2 it would be in A's log. It is not.
   That is why the launcher reads the log: A can have acknowledged a change that it has not yet applied, and its list of members would not show it.
4. **So A's log holds every committed entry.** Nothing more can be committed while B is stopped, so that stays true until B starts.
5. **The next leader needs A's vote,** and A votes for no log that is behind its own. If A dies first, it is no longer a witness, and neither is B,
   which has committed no barrier. Both then wait for everyone.
6. **B cannot form a second quorum with the old C.** C may still be running, unaware that it was removed. A disk of B from before the removal
   would take C for a voter, and so would an empty B while it replays the log from its start. So B starts only if its log holds A's last committed
   entry. That log holds V's addition, and with it the knowledge that C's removal is committed. B applies that before it may campaign, and its
   log is too fresh to vote for C. By 2, an honest disk always passes this test.

We had 1 to 5 first, and believed that any disk of B would then do. Step 6 came from asking what the removed member can still do. It also changed the old
rule: when every launcher answers, a stale disk now waits until the member that lost its seat has ended.

The argument assumes two things besides Raft. An operator who runs `recover` without A must be right that A is off: if A was only cut off, no
evidence that it could later see tells it what happened meanwhile. And a running etcd's memory is sound.

## What it costs

- A member that is away for over 10 s fetches all of etcd's data again, and has no vote until it has. A member that was only cut off used to have
  its vote back at once.
- A second crash within those 10 s, and up to 4 s of polling, still waits. An orderly stop does not, since the launcher vacates the seat first.
- Between the removal and the addition, two commits apart, the voters are {A, B}. A restart just then waits for C or for `recover`.
- If C's packets vanish, and the launcher [cannot limit its connections](bugs/ring-of-blocked-calls.md), the removal can stop etcd for up to 10 s. The leader holds its transport's lock until its writer to C has ended, and that may be
  blocked on a full socket (seen in a dump of 3.4.23's goroutines). On a busy machine, three of four runs that looked for it had it, and the longest wait
  for an acknowledgement was 14.3 s. Moving the lead first would not help, since the old leader's vote is needed.
- A damaged B used to be passed over for C. Now C has no seat, so once all three answer, B starts empty in its own.

## Checks

`tests/deploy/test_turn.py` compares the rule with a search of all majorities, for every mix of witnesses, vacant seats and absent members among
three and five. `tests/deploy/test_placeholder_members.py` runs real members through each case above, with C paused for step 6.

`python -m benchmarks.etcd_soak --one-dead --rounds 15` adds this to every round of the soak: kill or pause a server until its seat is vacant,
then kill and restart the survivors twice. The usual kills and a harmed disk follow. With seed 2 on etcd 3.4.23 and seed 1 on 3.5.16, it lost
none of 29,783 acknowledged writes, and needed no operator. A write through the restarted member worked again after a median of 3.6 s on 3.4
and 8.8 s on 3.5, and 10.5 s at most, on a busy machine. Through the survivor, writes resumed after 2.0 to 3.6 s on either (six restarts each).
We guess that 3.5's extra time is its 7 s request timeout, but did not trace it.
