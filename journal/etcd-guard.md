# The guard against a stale etcd member

## The problem

Raft assumes that a member remembers what it acknowledged. Take three members: C is down, A and B commit 100 writes, both stop, B's disk is
emptied or rolled back, and B and C start before A. They elect a leader that never saw the writes. `tests/deploy/test_guard.py` keeps this
sequence twice. With bare etcd all 100 writes are gone, with either fault, on 3.4.23 and 3.5.16. With the launcher all 100 are there.

A rolled-back disk is a valid disk, and any marker that we wrote beside it would roll back too. So the guard cannot look for stale disks. It has
to make every start safe even if the disk is stale.

## With a quorum running

Seeing a quorum is not enough. A and B may hold a write that C still lacks. If B returns without it and A dies, it is lost. So the others
must first commit an entry while B is stopped. Then a majority without B holds all that B ever acknowledged. The entry is a delete of an
absent key, because a put is refused when the quota is full, and a linearizable read does not make C catch up.

Then B can keep its disk, or always be replaced. Seconds from starting the launcher until the member votes, on a busy machine:

| Store | Keeps its disk | Replaced (disk emptied) |
|---|---|---|
| New, 3.4.23 | 0.8, 0.9 | 0.8, 0.8 |
| 48,000 writes, 281 MiB, 3.4.23 | 1.6, 1.5, 1.3, 2.1 | 1.9, 7.7, 1.4, 1.4 |
| The same, 3.5.16 | 1.6, 1.3, 1.2, 1.3 | 7.8, 7.8, 7.8, 7.7 |

On a new store they tie, and always replacing looked like the simpler rule. The aged store settled it. The 7.7 s is close to etcd's 7 s request
timeout; we guess that the joiner's first request vanishes into the snapshot, but did not trace it. So a member keeps its disk, and is replaced
if that is empty, if etcd exits or does not catch up, or if its keys differ from those of two others.

That last check exists because etcd has a CRC on its log but none on its database's values. A test changes a value in the file and sees the
member replaced. It can still serve the wrong value in the moment before the comparison.

## With no quorum

Everyone waits for all members, since the absent one may be the only one with a write. Then the freshest must lead.

| Option | Verdict |
|---|---|
| `--force-new-cluster` on the freshest | Not built. As we understand it, it drops entries past the locally recorded commit index, and after a power cut those may be acknowledged. |
| Start all, the freshest first | A head start is a race: the other two can still elect each other. |
| Start the freshest, and only enough others for a bare majority | Chosen. Every election needs the freshest member's vote, so Raft's own rule does the work. |

An empty member may be in that bare majority, under its old id. That is the very move that loses writes, made safe by who else is running.
`tests/deploy/test_turn.py` checks the rule over every order of starts and deaths, for three and five members.

etcd answers no client before it has a quorum, so the launcher reads the write-ahead log itself, CRC included: 0.04 s on the aged store.
There, a cold start took 2.0 to 2.6 s, and 5 to 16 s with two disks emptied.

The price is availability: a member that is absent must be awaited. [Vacant seats](vacant-seats.md) remove that price where it is safe to.
Elsewhere it takes `switchback recover`, which insists on a majority of launchers, so that two halves can never both be recovered.

## What went wrong

- We first had one member found etcd and the others join it, so that a new install would need no special case. etcd refuses: a lone founder has
  not decided the cluster's version, and joiners exit as "incompatible". Now all found it together, if no log shows an election.
- etcd 3.5 answers `null` for its members while it replays its log. That crashed the launcher. 3.4 never showed it; the soak and one test did on 3.5.
- That crash showed that `up` would wait two minutes for a launcher which had died after `up` first looked. It now starts it.
- On a full disk (a small tmpfs), etcd started, caught up, and died a second later. The guard took that for damage, and replaced the member every
  two seconds. It now waits for room first.
- The same mistake was wider than a full disk. A member started on an older etcd than the cluster's exits too, and the guard deleted its good
  data. The launcher now compares versions before it blames a disk. No list of other causes can be complete, so a replaced member's data is
  also only set aside, until the new member has caught up.

## The soak

`benchmarks/etcd_soak.py` kills one to three servers under writes, empties, rolls back or corrupts one disk, restarts them in random order, and
kills again in mid-start. In 170 rounds (90 on 3.4.23, 80 on 3.5.16) it lost none of 30,662 acknowledged writes.
`up` always returned with no operator, in 3 to 4 s at the median and 9.7 s at most.

It kills processes, so it says nothing about `fsync`. Two harmed disks at once are outside the promise. One such case: a member whose etcd fails
twice is passed over, even with the freshest log, if the other two have data. If one of those was rolled back too, writes can be lost.
