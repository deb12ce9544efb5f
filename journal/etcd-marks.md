# A commit that a member applies differently leaves a mark

## Problem

Raft copies the request, and each etcd member applies its compares to its own database. If a key's name or revision is damaged in one member, that
member refuses a commit that the others take, or takes one that they refuse. Its stale values then have good [checksums](metadata-checksums.md).
It served them, and confirmed commits, until its launcher's next comparison, up to 5 s later.

## Options

Only the last was built, so the other costs are arithmetic.

| Option | Outcome |
|---|---|
| Compare more often | It shortens the harm, and costs idle CPU. |
| A second member confirms every transaction | Sound. It doubles the calls, and adds 140 ms to every commit between regions. |
| Compare the checksum too, and mark only a disagreement | A checksum that was added to an earlier release's value has another revision than the value. It would bear out every refusal. |
| Mark every refusal, and every success beside a newer checksum | Chosen. A healthy commit reads two more keys, and makes no further call. |

The mark is a write in the same transaction, so no read can come between the fault and its mark. Each process remembers the marks that a second member has
confirmed. When they change, it asks another member for its marks at that revision. So a refused write anywhere costs each process one more read.

A restart is when a damaged name or revision takes effect, so each new connection is confirmed too. That needs one connection to each member,
which [gRPC](quiet-control.md) gave us. A member whose revision has leapt ahead then fails, since no other has such a revision.

Marks are counters, so a wrong refusal and a later wrong success could cancel out once a further refusal has overwritten both. The launcher therefore watches the marks,
and compares each at its own revision. We have not tested that sequence.

## What went wrong

- The first version refused the damaged member's writes, and then the scout chose that member again, for ever. The scout now needs a confirmed answer.
- The second member was first read linearizably, which is three trips between regions. A read at a fixed revision needs no quorum, so it is now one.

## What it costs, and what is left

- A refused write moves etcd's revision, and SQLite's not.
- With one member damaged and another down, the two that are left disagree, and nothing is answered. It was answered before, perhaps wrongly.
- Commits of 0.5.0 leave no marks. While such a server runs, the launcher's comparison every 5 s is the only guard against them.

## Tests

| Changed | Now |
|---|---|
| `test_a_member_that_missed_a_commit_for_a_damaged_key_serves_nothing_stale` was an expected failure | It passes, also for a write's reads. A new test has the fenced owner's commit. |
| Two tests of the contract demanded that a refusal keep the revision | They demand that it changes no key, and that etcd's revision grows by exactly one. |
| `test_the_next_heartbeat_shows_that_it_is_out_of_step` | Three tests: of the watch, of the comparison, and of an earlier release's commit |
| `test_a_write_that_may_have_arrived_is_never_sent_again` had a JSON stand-in | It speaks HTTP/2, and has a second good member. Its demands are the same. |

An independent check found each as strict as what it replaces.

## Not in the product

Marks belong to the parked work (bd0dd2e5). The merge kept 0.7.0's second member for every transaction: see [the merge of deploy](merge-deploy.md).
