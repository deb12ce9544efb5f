"""Making the next assignment from the last one and the heartbeats. There is no I/O here.

A move costs a handshake for each node, and delays the shard's seals. So a shard stays where it is, unless:

- its owner is dead or unable. It goes to its default owner, whom its nodes call first, unless that would
  need more than a whole core.
- it is away from its default server, which has room. That fills a server that is new, or has come back.
- its owner has too much to do. It goes to a process with much less, on the same server if there is one.

The last two wait until the servers have been the same for a while, keep away from the ends of blocks, and
move a few thousand nodes at a time.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.ledger.shards import cluster_of
from switchback.schedule.versions import History
from switchback.server.placement.assignment import MAX_SHARDS, Assignment
from switchback.server.placement.health import HEARTBEAT_US
from switchback.server.placement.heartbeat import Heartbeat, Member, ShardLoad
from switchback.server.placement.load import FULL_US, SHARD_US
from switchback.timing import seal_delay_us

STARTUP_WAIT_US = 3 * SECOND_US
"""After a restart of all, for the other servers. Or the first to be ready would be given every shard."""
WORKERS_WAIT_US = 12 * SECOND_US
STEADY_AFTER_US = 20 * SECOND_US
ROOM_US = FULL_US * 4 // 5
"""A process has room for a shard that leaves it below this. The margin stops moves to and fro."""
WORTH_MOVING_US = FULL_US // 4
STREAMS_AT_ONCE = 1000
"""To one process, in one round, beyond the first shard."""
_UNKNOWN = ShardLoad(0, SHARD_US, 0)


def is_sealing(histories: Iterable[History], fleet_us: int) -> bool:
    """Whether a move now would make a seal late, as the new owner waits for newborn nodes afresh.

    A short block has no other gap, so its first round is spared. The nodes are still reporting then.
    """
    for history in histories:
        start_us, block_us = history.experiment.start_us, history.experiment.block_us
        since_us, delay_us = (fleet_us - start_us) % block_us, seal_delay_us(block_us)
        ending = start_us <= fleet_us < history.end_us and block_us - since_us < min(delay_us, block_us // 10)
        ended = start_us + block_us <= fleet_us < history.end_us + block_us
        spared_us = HEARTBEAT_US if block_us < 2 * delay_us else 0
        if ending or (ended and spared_us <= since_us < delay_us):
            return True
    return False


class Assigner:
    def __init__(self, name: str, *, starting: bool) -> None:
        """`starting` if this server has not been able to take shards since it started."""
        self._name = name
        self._loads: dict[str, ShardLoad] = {}
        self._steady_us = 0
        self._waits_until_us = math.inf if starting else 0

    def next(
        self,
        last: Assignment,
        heartbeats: Mapping[str, Heartbeat],
        down: Collection[str],
        needed: Collection[str],
        now_us: int,
        sealing: bool = False,
    ) -> Assignment:
        """`needed` are the shards that must have an owner even if they have no nodes."""
        live = [heartbeat for name, heartbeat in heartbeats.items() if name not in down]
        members = _members(heartbeats, down)
        keepers = [heartbeat for heartbeat in live if heartbeat.since_revision and not heartbeat.worker_of]
        keeper = min(keepers, key=lambda each: (not each.has_time, each.since_revision), default=None)
        new = replace(last, assigner=self._name, time_keeper=keeper.name if keeper else "", members=members)
        whole = all(len(each.workers or ()) + 1 >= each.most_processes for each in live)
        whole = whole and all(member.able for member in members.values())
        if self._is_starting(new, heartbeats[self._name], now_us, whole):
            owners = last.owners if any(heartbeat.at_us for heartbeat in live) else {}
            return replace(
                new, members={n: replace(m, able=False) for n, m in members.items()}, owners=owners
            )
        self._waits_until_us = 0
        able, were_able = ({m.server for m in each.members.values() if m.able} for each in (new, last))
        if were_able and able != were_able:
            self._steady_us = now_us + STEADY_AFTER_US
        if not able:
            return new

        listed = _listed(live)
        shards = _shards(last, listed, needed)
        self._weigh(shards, _listed(heartbeats.values()) | listed)
        plan = _Plan(new, self._loads)
        for shard in shards:
            if owner := _staying_owner(new, shard, listed.get(shard)):
                plan.give(shard, owner)
        for shard in sorted(shards - plan.owners.keys(), key=lambda s: (-self._loads[s].work_us, s)):
            plan.give(shard, plan.heir(shard))
        in_place = all(s in listed and listed[s].process == owner.name for s, owner in plan.owners.items())
        if in_place and now_us >= self._steady_us and not new.upgrading:
            ready = {each.name for each in live if _has_its_processes(each, plan.processes())}
            if not sealing:
                plan.send_home(ready)
            if not plan.has_moves:
                plan.relieve(ready, 2 * FULL_US if sealing else FULL_US)
        owners = {shard: plan.owners[shard].name for shard in sorted(plan.owners)}
        streams = sum(load.streams for load in self._loads.values())
        redial_us = streams // (1500 * len(new.servers)) * SECOND_US
        return replace(new, owners=owners, processes=plan.processes(), redial_us=redial_us)

    def _is_starting(self, new: Assignment, own: Heartbeat, now_us: int, whole: bool) -> bool:
        """`whole` once every process can take its shards back, which saves their nodes a Redirect."""
        if whole:
            self._waits_until_us = 0
        elif own.at_us:
            self._waits_until_us = min(self._waits_until_us, now_us + STARTUP_WAIT_US)
        # Once every server is back, only their workers are awaited, and those are sure to come.
        servers_back = all(server.able for server in new.servers.values())
        return now_us < self._waits_until_us + (
            WORKERS_WAIT_US if servers_back and self._waits_until_us else 0
        )

    def _weigh(self, shards: set[str], listed: Mapping[str, ShardLoad]) -> None:
        """A shard that has just moved weighs what it did before, and a new one what its cluster did."""
        before, self._loads = self._loads, {}
        for shard in shards:
            known = before.get(shard) or before.get(cluster_of(shard), _UNKNOWN)
            load = listed.get(shard, known)
            self._loads[shard] = known if load.unsettled and known.work_us > load.work_us else load


class _Plan:
    def __init__(self, assignment: Assignment, loads: Mapping[str, ShardLoad]) -> None:
        self.owners: dict[str, Member] = {}
        self._assignment = assignment
        self._loads = loads
        self._able = [member for member in assignment.members.values() if member.able]
        self._work_us: Counter[str] = Counter()
        self._arriving: Counter[str] = Counter()

    @property
    def has_moves(self) -> bool:
        return bool(self._arriving)

    def give(self, shard: str, taker: Member) -> None:
        load = self._loads[shard]
        if giver := self.owners.get(shard):
            self._work_us[giver.name] -= load.work_us
            self._arriving[taker.name] += load.streams
        self.owners[shard] = taker
        self._work_us[taker.name] += load.work_us

    def heir(self, shard: str) -> Member:
        last = self._assignment.members.get(self._assignment.owners.get(shard, ""))
        heirs = [member for member in self._assignment.succession(shard) if member.able]
        if last and not last.self_assigning:
            heirs.sort(key=lambda member: member.self_assigning)
        return self._with_room(shard, heirs[0], 2 * FULL_US)

    def relieve(self, ready: Collection[str], limit_us: int) -> None:
        """A process keeps its largest shard, and waits for its own server's workers to start.

        It then evens out with them, since a shard of a growing fleet is cheaper to move early.
        """
        for giver in sorted(self._able, key=lambda member: -self._work_us[member.name]):
            if self._work_us[giver.name] <= limit_us or giver.server not in ready:
                continue
            shards = [shard for shard, owner in self.owners.items() if owner.name == giver.name]
            for shard in sorted(shards, key=lambda shard: (-self._loads[shard].work_us, shard))[1:]:
                least_gap_us = max(WORTH_MOVING_US, self._loads[shard].work_us * 3 // 2)
                for taker in self._idlest(giver.server), self._idlest():
                    gap_us = self._work_us[giver.name] - self._work_us[taker.name]
                    if gap_us >= least_gap_us and (taker.server == giver.server or self._is_full(giver)):
                        self._move(shard, taker)
                        break

    def send_home(self, ready: Collection[str]) -> None:
        for shard, owner in sorted(self.owners.items()):
            home = self._assignment.default_owner(shard)
            if home and home.server != owner.server and home.server in ready:
                taker = self._with_room(shard, home, ROOM_US)
                after_us = self._work_us[taker.name] + self._loads[shard].work_us
                if after_us <= ROOM_US or not self._work_us[taker.name]:
                    self._move(shard, taker)

    def processes(self) -> int:
        """Enough for the busiest server. The last number stands while it is near enough."""
        by_server: Counter[str] = Counter()
        for shard, owner in self.owners.items():
            by_server[owner.server] += self._loads[shard].work_us
        needed, last = max(by_server.values(), default=0) / ROOM_US, self._assignment.processes
        return last if last - 1.5 < needed <= last else max(1, math.ceil(needed))

    def _is_full(self, member: Member) -> bool:
        return self._work_us[member.name] > FULL_US

    def _move(self, shard: str, taker: Member) -> None:
        if self._arriving[taker.name] < STREAMS_AT_ONCE:
            self.give(shard, taker)

    def _with_room(self, shard: str, first: Member, limit_us: int) -> Member:
        """`first`, or else the idlest process of its server."""
        fits = self._work_us[first.name] + self._loads[shard].work_us <= limit_us
        return first if fits or first.self_assigning else self._idlest(first.server)

    def _idlest(self, server: str | None = None) -> Member:
        """Of equals a worker, since a server's own process also serves the disk and the API."""
        among = [member for member in self._able if server in (None, member.server)]
        return min(among, key=lambda member: (self._work_us[member.name], not member.worker_of))


def _members(heartbeats: Mapping[str, Heartbeat], down: Collection[str]) -> dict[str, Member]:
    """A server is listed until it is removed from the install, and a worker only while it lives."""
    members: dict[str, Member] = {}
    for name, heartbeat in sorted(heartbeats.items()):
        if name not in down:
            members |= {member.name: member for member in (heartbeat.member(), *(heartbeat.workers or ()))}
        elif not heartbeat.worker_of:
            members[name] = replace(heartbeat.member(), live=False, able=False)
    return members


def _listed(heartbeats: Iterable[Heartbeat]) -> dict[str, ShardLoad]:
    """Of two that list a shard, the later claim."""
    listed: dict[str, ShardLoad] = {}
    for heartbeat in heartbeats:
        for shard, load in heartbeat.shards.items():
            if shard not in listed or listed[shard].epoch < load.epoch:
                listed[shard] = load if load.process else replace(load, process=heartbeat.name)
    return listed


def _shards(last: Assignment, listed: Mapping[str, ShardLoad], needed: Collection[str]) -> set[str]:
    unused = {shard for shard, load in listed.items() if load.unused}
    shards = (last.owners.keys() - unused).union(needed)
    return shards.union(sorted(listed.keys() - unused - shards)[: max(0, MAX_SHARDS - len(shards))])


def _staying_owner(new: Assignment, shard: str, listing: ShardLoad | None) -> Member | None:
    owner = new.members.get(new.owners.get(shard, ""))
    if owner is None or owner.self_assigning:  # It has the shard only if it says so.
        if listing is None:
            return None
        owner, taker = new.members.get(listing.process), new.members.get(listing.offered_to or "")
        # An offer for balance is left alone, since release 0.2 could never take the shard back.
        if owner and not owner.able and taker and taker.able and not taker.self_assigning:
            owner = taker
    return owner if owner and (owner.able or (owner.self_assigning and owner.live)) else None


def _has_its_processes(heartbeat: Heartbeat, wanted: int) -> bool:
    return 1 + len(heartbeat.workers or ()) >= min(wanted, heartbeat.most_processes)
