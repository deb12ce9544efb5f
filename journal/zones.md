# Placing copies and seats by zone

## The problem

Copies went to the writer and two servers that a hash picked, the first two syncs counted, and the first five servers got etcd's seats.
With nine servers in three zones, that had three faults, each seen on real servers in network namespaces:

- One pack in 28 had every copy in one zone. Once that zone was destroyed, the pack's clusters never acknowledged again.
- Over 80 ms, the two near copies gave the acknowledgement, and 1.2 to 1.7 MB of acknowledged rows went with their zone.
- Servers listed zone by zone put three of five seats in the first. Its loss stopped the install, and neither dead server could be removed.

## One rule

`segments/layout.py` ranks the servers for a pack as before, and then takes each copy from the region, and the zone, that has the fewest
so far. With no zones, that is the old ranking, so no copy of such an install moves. The callers differ only in what they rank first: a
writer its own server, repair those that lack the least, and a reader the last that answered. A choice costs 10 µs among nine servers
without zones, 18 µs with, and 70 µs among 27. A write makes one.

| Question | Options | Chosen, and why |
|---|---|---|
| What is a server with no zone, beside others that have one? | A zone of its own; left out; zones do not count yet | The last. As its own zone, the first server to get a zone would be needed for every write. Left out, the first three would be sent the whole install. `status` names the servers that lack one, and `bundle` refuses a mix. |
| With two zones and one down, may the other acknowledge alone? | Yes; no | No. What is acknowledged must mean the same on every day. `status` says that it would stop. |
| How does a new install know its zones? | From heartbeats; from the bundle too | Both. Two servers of one zone may be heard first, so the bundle's seats stand in until a second zone has been heard. |
| What of the fourth copy that a move leaves? | Delete it; keep it | Keep it, as before. Deleting rests on other servers' word from two seconds ago. By counting, nine servers that gain three zones store 24% more of their old packs. On a small live install that was restarted server by server twice, 21 of 30 packs had a fourth file and 6 a fifth, some of them partial. Retention frees them. |
| Should repair copy a dead zone's share into the others? | Never; always; while there is room | While a quarter of the disk is free. A zone holds a copy of every pack, so always would add half to the others' disks, and stop the writes of any install that is over two thirds full. |

## Seats

`deploy/zones.py` keeps the seats that it can, and gives no zone more than two of five, or one of three. For zones of 4, 1 and 1 servers,
only three seats can do that, so it chooses three.

A server whose new bundle has no seat cannot just stop its member: if two of three did so before their successors had restarted, no
quorum would be left to admit those. Two rounds of restarts, one to add and one to drop, would be safe, but double the operator's work.
So the member runs on until every member that the bundle names commits a barrier, and then its launcher removes it. The order of restarts
then does not matter. `wait` judges each server by the bundle that it runs from, or it would hang halfway.

`remove` used to wait for three copies of everything before it changed a seat. After a zone's loss that is hours with no voter to spare.
For dead servers it now waits only for two copies, says which servers to restart, and then waits for the rest.

I also took a ready server for the sign of a quorum. With one of two zones dead, etcd had its quorum, no server was ready, and `remove`
refused. It now asks etcd itself.

## Kubernetes

The chart passes the pod's label `topology.kubernetes.io/zone`, which Kubernetes copies from the node (KEP-4742, beta in 1.35). An init
container that reads the node would work on older clusters, but needs a cluster-wide role, and the pods have no token at all. The spread is
`ScheduleAnyway`, since a hard rule would strand the pods of an existing release whose volumes are already in one zone. So the seats, which
are dealt before any pod is placed, can be uneven. `status` says so, and `switchback kubernetes --zones` moves them. The tests' API server
is 1.34, with the gate `PodTopologyLabelsAdmission` on. With four of six nodes in one zone, the real scheduler put a server in each of the three, and each got its node's label.

## What the runs found

Nine real servers of the last release, in namespaces and under 450 measurements a second, went through these in turn. Each figure is the
longest time without an acknowledgement in any of nine clusters, from one run on a busy machine.

| Step | Seconds |
|---|---|
| A rolling upgrade | 2.1 |
| Gaining zones, with the server that loses its seat restarted first | 2.0 |
| A zone cut off for 25 s | 8.2 |
| A zone destroyed | 3.1 |
| Adding a zone, removing the dead one, and restarting all | 2.1 |
| A second zone destroyed | 3.6 |

The simulation with `--zones` failed 3 of its first 120 seeds, all with a batch that waited over 15 s. I guessed that nodes stayed at a
door in the lost zone. In fact the zone's writes still reached the metadata while every answer was lost. Its assigner's heartbeat kept
moving, so nobody replaced it, and it could read nothing. That needs no zones, and no storm had lasted long enough to show it. A server
that finds itself cut off now reads before it writes a heartbeat, and 240 seeds pass. The simulated metadata has no members, so only real servers test seats.

## What an independent check found

It destroyed zones under load on real servers, in zones of 3+3+3, 2+2+2 with regions, 4+1+1 and 3+2+1. It also did so during a repair, just after
gaining zones, and while a seat moved.

| Find | Cause | Now |
|---|---|---|
| `remove` of three running servers lost a pack. | It counted the copies of those that were leaving, which is right for one. | Running servers go one at a time, each after the repair of the last. |
| With a zone just added, its server said that any zone could be lost. The loss of one then stopped the install. | It counted its bundle's five seats. etcd had six, until the server that lost its seat restarted. | `status` also counts the members that etcd lists. |
| After that loss, `recover` could not help. | It excused only the members that the new bundle names. | It also excuses those that the launchers wait for. |
| With one disk of three full and no writes, `wait` said that any zone could be lost. | It took every ready server for one that can store. | It asks the inventories. |
| `remove` of a dead zone failed with "no answer within 1 s". | etcd paused, as below, and only the first step was tried again. | All are, for a minute. |
| `--zones a,b,c` with one server said nothing. | | A zone that would get no server is refused. |
| Writes pause a second time, about 15 s after a zone falls silent. | See [vacant seats](vacant-seats.md#what-it-costs). It needs no zones. | Open. |

Kubernetes' own list of feature gates has `PodTopologyLabelsAdmission` on by default from 1.35. Its plugin sets the label when the pod is bound, which is
before any container starts.

## Tests that changed

An independent check found each as strict as before.

| Test | Change |
|---|---|
| `test_a_paused_peer_costs_a_replay_one_short_wait` | It paused `a`, which was asked first by name. It now pauses whichever the layout puts first, with the same limits. |
| `one_sync_is_enough`, a planted bug | It gives the writer a layout that needs one copy, in place of the number. |
| `test_it_ends_when_a_pack_expires_before_it_is_repaired` | Its servers say that their logs are checked, since it has no logs. |
| `test_running_servers_with_every_copy_and_every_etcd_member_are_removed_together` | It gave way to a test of the copies at each removal, which is stricter about those. A later independent check missed the removal of every seat, and restored it beside that. It found the set-up that `test_await_copies.py` shares unchanged. |
