"""Making the next assignment from the last one and the heartbeats. There is no I/O here.

A move costs a replay, and delays the shard's seals. So a shard stays where it is, unless:

- its owner is dead or unable, or a majority cannot call its server. It goes to its default server, which its
  name picks among those that are able, or to the idlest owner if that has no room.
- its cluster has been given a home region, and its owner is in another.
- it is away from its default server, which is new or has come back, and has room. It must not be behind.
- its owner has well over its share of all the work, and of its home's. It goes to one with much less.

No move takes a shard out of its home region, since its log is only there. It waits for an owner there.
A home that had none waits a moment for all its servers, as an install does after a restart.

Work is counted in experiments, streams and measurements, and never in time taken, so a slow moment moves
nothing. But it counts for more on a server that `backlogs` finds slow. What an owner takes while it lags may
be less than its nodes send, so its shards never seem lighter for it, and it is sent no more.

The last two kinds of move wait until the servers have been the same for a while, and keep away from the ends
of blocks, unless an owner is far over its share. They move a few thousand nodes at a time. While the servers
catch up together, they take a shard only from an owner that lags.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from itertools import chain

from msgspec.structs import replace

from switchback.clock import SECOND_US
from switchback.ledger.seal import LATEST_FORMAT
from switchback.ledger.shards import cluster_of
from switchback.schedule.versions import ExperimentRecord
from switchback.server.placement.assignment import MAX_SHARDS, Assignment
from switchback.server.placement.backlogs import Backlogs
from switchback.server.placement.formats import left_behind
from switchback.server.placement.health import HEARTBEAT_US
from switchback.server.placement.heartbeat import Heartbeat, Member, ShardLoad
from switchback.server.placement.homes import Homes
from switchback.server.placement.load import EXPERIMENT_US, FULL_US, HANDSHAKE_US, PACKED_US, SHARD_US
from switchback.timing import seal_delay_us

STARTUP_WAIT_US = 3 * SECOND_US
"""After a restart of all, for the other servers. Or the first to be ready would be given every shard."""
LIVE_STARTUP_WAIT_US = 10 * SECOND_US
"""The same, for those whose heartbeats show that they are starting."""
STEADY_AFTER_US = 20 * SECOND_US
"""A server that comes and goes would cost its shards a failover each time, so it must first stay."""
TOLERATED_US = FULL_US // 6
"""Over an owner's share."""
STREAMS_AT_ONCE = 1000
"""To one process, in one round, beyond the first shard."""
_MOST_IDLE = MAX_SHARDS * 3 // 4
_UNKNOWN = ShardLoad(0, SHARD_US, 0)


def is_sealing(records: Iterable[ExperimentRecord], fleet_us: int) -> bool:
    """Whether a move now would make a seal late, as the new owner waits for newborn nodes afresh.

    A short block has no other gap, so its first round is spared. The nodes are still reporting then.
    """
    for record in records:
        start_us, block_us = record.experiment.start_us, record.experiment.block_us
        since_us, delay_us = (fleet_us - start_us) % block_us, seal_delay_us(block_us)
        ending = start_us <= fleet_us < record.end_us and block_us - since_us < min(delay_us, block_us // 10)
        ended = start_us + block_us <= fleet_us < record.end_us + block_us
        spared_us = HEARTBEAT_US if block_us < 2 * delay_us else 0
        if ending or (ended and spared_us <= since_us < delay_us):
            return True
    return False


def experiments_on(records: Iterable[ExperimentRecord], fleet_us: int) -> Counter[str]:
    """By cluster, how many are running or waiting to."""
    live = (record for record in records if fleet_us < record.end_us)
    return Counter(chain.from_iterable(record.experiment.weights for record in live))


class Assigner:
    def __init__(self, name: str, *, starting: bool) -> None:
        """`starting` if this server has not been able to take shards since it started."""
        self._name = name
        self._loads: dict[str, ShardLoad] = {}
        self._backlogs = Backlogs()
        self._steady_us = 0
        self._filling: set[str] | None = None
        """The servers that have come, and may lack shards of theirs. A new assigner takes that to be all."""
        self._relieving = False
        """It begins with an owner's excess, and goes on until no move would help."""
        self._starting = starting
        self._started_us = math.inf
        """When this server first had fleet time."""
        self._back: dict[str, tuple[int, int]] = {}
        """For each home that waits for its other servers: how many have been able, and when the last came."""

    def next(
        self,
        last: Assignment,
        heartbeats: Mapping[str, Heartbeat],
        down: Collection[str],
        needed: Collection[str],
        now_us: int,
        sealing: bool = False,
        *,
        split: Collection[str] = (),
        in_bucket: bool = False,
        homes: Homes | None = None,
        experiments: Mapping[str, int] | None = None,
    ) -> Assignment:
        """`needed` and `split` are the shards that must have an owner even if they have no nodes."""
        live = [heartbeat for name, heartbeat in heartbeats.items() if name not in down]
        complaints = Counter(name for heartbeat in live for name in heartbeat.cannot_call)
        deaf = {name for name, count in complaints.items() if count > len(heartbeats) // 2}
        unfit = deaf | left_behind(heartbeats.values())
        members = _members(heartbeats, down, unfit)
        keepers = [heartbeat for heartbeat in live if heartbeat.since_revision]
        keeper = min(
            keepers,
            key=lambda each: (not each.has_time, each.name in unfit, each.reader_fails, each.since_revision),
            default=None,
        )
        new = replace(last, assigner=self._name, time_keeper=keeper.name if keeper else "", members=members)
        new = replace(new, homes=homes or {})
        door_lag_s = max((heartbeat.door_lag_s for heartbeat in live), default=0)
        new = replace(new, kept_out=_kept_out(live), door_lag_s=door_lag_s, readers=_readers(live, unfit))
        if self._is_starting(new, heartbeats[self._name], now_us):
            owners = last.owners if any(heartbeat.at_us for heartbeat in live) else {}
            return replace(
                new, members={n: replace(m, able=False) for n, m in members.items()}, owners=owners
            )
        new = self._without_returning_homes(last, new, now_us)
        able, were_able = _able_servers(new), _able_servers(last)
        if able != were_able:
            self._steady_us = now_us + STEADY_AFTER_US
        self._filling = able if self._filling is None else able & self._filling | able - were_able
        if not able:
            return new

        listed = _listed(live)
        known = _listed(heartbeats.values()) | listed
        shards = _shards(last, listed, known, needed, split)
        self._weigh(shards, known)
        new = replace(new, overflows=not shards.issuperset(needed))
        waiting = {
            shard: owner.name if (owner := new.assigned_owner(shard)) else ""
            for shard in shards
            if not new.default_owner(shard)
        }
        shards -= waiting.keys()
        loads = self._with_experiments(experiments or {})
        lagging = able & {each.name for each in live if any(load.lags for load in each.loads.values())}
        work_us = _work_by_server(new, loads, able)
        self._backlogs.follow(new, work_us, lagging, now_us, is_steady=now_us >= self._steady_us)
        plan = _Plan(new, loads, self._backlogs, {load.process for load in listed.values() if load.lags})
        for shard in shards:
            # On disks a taker needs another server to store with, and the owner that cannot store is none.
            owner = new.assigned_owner(shard)
            if owner and new.may_own(owner, shard) and (owner.able or (len(able) < 2 and not in_bucket)):
                plan.give(shard, owner)
        for shard in sorted(shards - plan.owners.keys(), key=lambda s: (-loads[s].work_us, s)):
            plan.give(shard, plan.taker(shard))
        in_place = all(_is_claimed(listed.get(shard), owner) for shard, owner in plan.owners.items())
        calm = now_us >= self._steady_us and not sealing
        if in_place and calm and self._filling:
            plan.send_back(self._filling - lagging)
            self._filling &= able if plan.has_moves else lagging | self._backlogs.catching_up
        self._relieving |= plan.excess_us() > TOLERATED_US
        if in_place and self._relieving and not plan.has_moves and (calm or plan.excess_us() > FULL_US // 2):
            plan.relieve()
            self._relieving = plan.has_moves
        self._backlogs.sent_shards(plan.takers, now_us)
        owners = dict(sorted((waiting | {s: owner.name for s, owner in plan.owners.items()}).items()))
        streams = sum(load.streams for load in self._loads.values())
        redial_us = streams * HANDSHAKE_US // len(new.servers)
        if abs(redial_us - last.redial_us) < SECOND_US // 2:  # Every process reads each new assignment.
            redial_us = last.redial_us
        return replace(new, owners=owners, redial_us=redial_us, behind=self._backlogs.any_lately)

    def _is_starting(self, new: Assignment, own: Heartbeat, now_us: int) -> bool:
        if own.at_us:
            self._started_us = min(self._started_us, now_us)
        self._starting = self._starting and _awaits_any(new.servers.values(), now_us - self._started_us)
        return self._starting

    def _without_returning_homes(self, last: Assignment, new: Assignment, now_us: int) -> Assignment:
        before, self._back = self._back, {}
        for home in new.homes_in_force:
            if new.has_able(home) and not last.has_able(home):
                servers = [server for server in new.servers.values() if new.region_of(server) == home]
                count, came_us = before.get(home, (0, 0))
                if (able := sum(server.able for server in servers)) > count:
                    count, came_us = able, now_us
                if _awaits_any(servers, now_us - came_us):
                    self._back[home] = count, came_us
        members = {
            name: replace(member, able=False) if new.region_of(member) in self._back else member
            for name, member in new.members.items()
        }
        return replace(new, members=members)

    def _weigh(self, shards: set[str], listed: Mapping[str, ShardLoad]) -> None:
        """A shard that has just moved weighs what it did before, and a new one what its cluster did."""
        before, self._loads = self._loads, {}
        for shard in shards:
            known = before.get(shard) or before.get(cluster_of(shard), _UNKNOWN)
            load = listed.get(shard, known)
            is_short = (load.unsettled or load.lags) and known.work_us > load.work_us
            self._loads[shard] = known if is_short else load

    def _with_experiments(self, experiments: Mapping[str, int]) -> dict[str, ShardLoad]:
        return {
            shard: replace(load, work_us=load.work_us + experiments.get(cluster_of(shard), 0) * EXPERIMENT_US)
            for shard, load in self._loads.items()
        }


class _Plan:
    def __init__(
        self, assignment: Assignment, loads: Mapping[str, ShardLoad], backlogs: Backlogs, lagging: set[str]
    ) -> None:
        """`lagging` are owners."""
        self.owners: dict[str, Member] = {}
        self._assignment = assignment
        self._loads = loads
        self._able = [member for member in assignment.members.values() if member.able and member.worker_of]
        self._work_us: Counter[str] = Counter()
        self._arriving: Counter[str] = Counter()
        self._keeping_up = [member for member in self._able if member.name not in lagging]
        self._resting = {each.name for each in self._keeping_up if each.server in backlogs.catching_up}
        """The owners that give nothing away."""
        self._slow = backlogs.times
        self.takers: set[str] = set()
        """The servers that are sent a shard by another, which lives."""
        speeds, work_us = defaultdict[str, float](float), Counter[str]()  # By home, and under "" of all.
        for member in self._able:
            for place in {"", assignment.region_of(member)}:
                speeds[place] += 1 / self._slow.get(member.server, 1)
        for shard, load in loads.items():
            for place in {"", assignment.home_of(shard)}:
                work_us[place] += load.work_us
        self._share_us = {
            member.name: max(
                PACKED_US,
                *(int(work_us[at] / speeds[at]) + FULL_US // 20 for at in ("", assignment.region_of(member))),
            )
            for member in self._able
        }

    @property
    def has_moves(self) -> bool:
        return bool(self._arriving)

    def give(self, shard: str, taker: Member) -> None:
        if giver := self.owners.get(shard):
            self._work_us[giver.name] -= self._work_on(giver.server, shard)
            self._arriving[taker.name] += self._loads[shard].streams
            self.takers |= {taker.server} - {giver.server}
        self.owners[shard] = taker
        self._work_us[taker.name] += self._work_on(taker.server, shard)

    def taker(self, shard: str) -> Member:
        default = self._assignment.default_owner(shard)
        assert default is not None
        return self._with_room(shard, default.server, self._able) or self._idlest(shard, self._able)

    def excess_us(self) -> int:
        """How far the busiest owner is over its share."""
        return max(self._work_us[name] - share_us for name, share_us in self._share_us.items())

    def relieve(self) -> None:
        """An owner keeps its largest shard."""
        for giver in sorted(self._able, key=lambda member: -self._work_us[member.name]):
            shards = [shard for shard, owner in self.owners.items() if owner.name == giver.name]
            takers = [*self._keeping_up, giver]
            for shard in sorted(shards, key=lambda shard: (-self._loads[shard].work_us, shard))[1:]:
                if self._work_us[giver.name] <= self._share_us[giver.name]:
                    break
                taker = self._with_room(shard, giver.server, takers) or self._idlest(shard, takers)
                gap_us = self._work_us[giver.name] - self._work_us[taker.name]
                if gap_us >= self._work_on(taker.server, shard) * 3 // 2:
                    self._move(shard, taker)

    def send_back(self, servers: set[str]) -> None:
        for shard, owner in sorted(self.owners.items()):
            server = (self._assignment.default_owner(shard) or owner).server
            is_due = server != owner.server and server in servers
            if is_due and (taker := self._with_room(shard, server, self._keeping_up)):
                self._move(shard, taker)

    def _work_on(self, server: str, shard: str) -> int:
        return int(self._loads[shard].work_us * self._slow.get(server, 1))

    def _move(self, shard: str, taker: Member) -> None:
        if self._arriving[taker.name] < STREAMS_AT_ONCE and self.owners[shard].name not in self._resting:
            self.give(shard, taker)

    def _with_room(self, shard: str, server: str, among: Iterable[Member]) -> Member | None:
        """The server's first owner that has room for the shard, or that has nothing."""
        work_us = self._work_on(server, shard)
        its = (each for each in among if each.server == server)
        roomy = (m for m in its if self._work_us[m.name] <= max(0, self._share_us[m.name] - work_us))
        return next(roomy, None)

    def _idlest(self, shard: str, among: Iterable[Member]) -> Member:
        allowed = (member for member in among if self._assignment.may_own(member, shard))
        return min(allowed, key=lambda member: self._work_us[member.name])


def _awaits_any(servers: Iterable[Member], waited_us: float) -> bool:
    unable = (server for server in servers if not server.able)
    return any(waited_us < (LIVE_STARTUP_WAIT_US if server.live else STARTUP_WAIT_US) for server in unable)


def _members(
    heartbeats: Mapping[str, Heartbeat], down: Collection[str], unfit: Collection[str]
) -> dict[str, Member]:
    """A server is listed until it is removed from the install, and an owner only while it lives."""
    members: dict[str, Member] = {}
    for name, heartbeat in sorted(heartbeats.items()):
        if name in down:
            members[name] = replace(heartbeat.member(), live=False, able=False)
        else:
            for member in heartbeat.member(), *heartbeat.owners:
                members[member.name] = replace(member, able=False) if name in unfit else member
    return members


def _readers(live: Iterable[Heartbeat], unfit: Collection[str]) -> tuple[str, ...]:
    """Only those that have moved on: an earlier release deals nothing, and may judge seals otherwise."""
    fit = (each for each in live if each.name not in unfit and each.writes_format >= LATEST_FORMAT)
    return tuple(sorted(each.name for each in fit if each.has_time and not each.reader_fails))


def _kept_out(live: Collection[Heartbeat]) -> tuple[int, ...] | None:
    tags = {tag for heartbeat in live for tag in heartbeat.kept_out}
    return tuple(sorted(tags)) if len(tags) <= MAX_SHARDS and any(each.takes_nodes for each in live) else None


def _able_servers(assignment: Assignment) -> set[str]:
    return {member.worker_of for member in assignment.members.values() if member.worker_of and member.able}


def _work_by_server(assignment: Assignment, loads: Mapping[str, ShardLoad], able: set[str]) -> dict[str, int]:
    work_us = dict.fromkeys(able, 0)
    for shard, load in loads.items():
        if (server := assignment.owners.get(shard, "").partition("/")[0]) in able:
            work_us[server] += load.work_us
    return work_us


def _listed(heartbeats: Iterable[Heartbeat]) -> dict[str, ShardLoad]:
    """Of two that list a shard, the later claim."""
    listed: dict[str, ShardLoad] = {}
    for heartbeat in heartbeats:
        for shard, load in heartbeat.loads.items():
            if shard not in listed or listed[shard].epoch < load.epoch:
                listed[shard] = load
    return listed


def _is_claimed(listing: ShardLoad | None, owner: Member) -> bool:
    return listing is not None and listing.process == owner.name and listing.epoch > 0


def _shards(
    last: Assignment,
    listed: Mapping[str, ShardLoad],
    known: Mapping[str, ShardLoad],
    needed: Collection[str],
    split: Collection[str],
) -> set[str]:
    """Those that the assignment names. If there are too many, the idle ones leave room for new nodes'."""
    unused = {shard for shard, load in listed.items() if load.unused}
    wanted = ((last.owners.keys() | listed.keys()) - unused).union(needed, split)
    if len(wanted) <= _MOST_IDLE:
        return wanted
    shards = set(split)
    busy = {shard for shard in wanted if known.get(shard, _UNKNOWN).streams}
    for some, most in (busy, MAX_SHARDS), (wanted, _MOST_IDLE):
        in_order = sorted(some - shards, key=lambda shard: (shard not in last.owners, shard))
        shards.update(in_order[: max(0, most - len(shards))])
    return shards
