"""The whole harm watch over a real catalog, with a model of the shards' totals and no seals."""

from collections import defaultdict
from random import Random
from types import SimpleNamespace

import msgspec
import numpy as np

from switchback.errors import UnavailableError
from switchback.ledger.fold import OPENING_US, add_total, presence_of
from switchback.schedule.assignment import arms
from switchback.server.watch.deltas import ShardTotals
from switchback.server.watch.harm_watch import HarmWatch
from tests.schedule.world import T0, S, World, experiment

DAY_US = 86400 * S


def plan(name, start_s, metrics, clusters="a", first="T", **changes):
    """The first cluster's blocks, of a day unless that is changed, begin with the arms in `first`."""
    usual = {"block_us": DAY_US, "washout_us": 0, "coin": "fleet", "hold_us": 0, "lease_us": 10 * S}
    fields = {"name": name, "start_us": T0 + start_s * S, "metrics": metrics, "primary": next(iter(metrics))}
    fields |= {"weights": dict.fromkeys(clusters, 1.0), "control": {name: 0}, "treatment": {name: 1}}
    plans = (experiment(seed=seed, **usual | fields | changes) for seed in range(9999))
    wanted = bytes("CT".index(arm) for arm in first)
    return next(one for one in plans if arms(one.design, clusters[0], 0, len(first)) == wanted)


class Rig:
    """`serve` takes the second, a cluster and its treated experiments, and gives each metric's count and
    mean for one second. They are recorded together, but for those whose names begin with `other`."""

    def __init__(self, serve, clusters="a", servers=1):
        self.world, self.second = World(), -60
        self.world.now_us = T0 + self.second * S
        self.catalog = self.world.server()
        self.trips, self.told, self.reads_fail = {}, None, False
        self._serve, self._random = serve, np.random.default_rng(1)
        self._totals = {cluster: defaultdict(lambda: (0, 0.0)) for cluster in clusters}
        self._sent = {cluster: {} for cluster in clusters}
        self._kinds = set()
        self._openings = {cluster: defaultdict(dict) for cluster in clusters}
        self.dead, self.silent = set(), frozenset()
        """Servers, by number. The first keeps time."""
        self._cores = [
            SimpleNamespace(
                can_store=True,
                keeps_time=number == 0,
                is_dealt=lambda name, _=(), number=number: self.dealt_to(name) == number,
                catalog=self.world.server() if number else self.catalog,
                halts=SimpleNamespace(ask=lambda name, halt: self.trips.setdefault(name, halt.trip)),
                membership=SimpleNamespace(assignment=SimpleNamespace(owners=dict.fromkeys(clusters))),
            )
            for number in range(servers)
        ]
        self.core = self._cores[0]
        self.move_watch()

    def dealt_to(self, name):
        living = set(range(len(self._cores))) - self.dead
        return max(living, key=lambda number: Random(f"{number} {name}").random(), default=None)

    def move_watch(self):
        """To a server that knows only what is stored."""
        reader = SimpleNamespace(follower=self, seals=self._seals, store=None)
        self.watches = [HarmWatch(core, self, reader, self.world.store) for core in self._cores]
        self.watch = self.watches[0]

    def suspended_s(self, name):
        return [(one.from_us - T0) / S for one in self.catalog.record_of(name).suspensions]

    async def run_until(self, end_s):
        """Nodes report every ten seconds."""
        while self.second < end_s:
            for cluster in self._totals:
                self._record(cluster)
            self.second += 1
            self.world.now_us = now_us = T0 + self.second * S
            if self.second % 10 == 0:
                self._sent = {cluster: dict(totals) for cluster, totals in self._totals.items()}
            if self.second % 5 == 0:
                for core in self._cores:  # So none knows what another decides at the same look.
                    await core.catalog.read()
                for watch in (each for number, each in enumerate(self.watches) if number not in self.dead):
                    await watch._look(now_us)
                    await watch._keep_restarts(now_us)
                    await watch._read_seals(now_us)
                await self.catalog.read()
                for name, trip in self.trips.items():
                    await self.catalog.halt(name, "", trip)

    async def held_totals(self):
        return {}

    async def of_install(self, watching=None):
        self.told = watching
        worked_us = (self.second + 60) * S
        return [
            ShardTotals(
                name,
                1,
                worked_us,
                {k: (n, [s]) for k, (n, s) in sent.items()},
                False,
                self._openings[name],
                frozenset(self._kinds),
            )
            for name, sent in self._sent.items()
        ]

    async def seen_before(self, name):
        return msgspec.json.encode(self.watch._last_hour.before(self.catalog.record_of(name)))

    async def snapshot(self, *_):
        if self.reads_fail:
            raise UnavailableError("the store refuses this server")
        return {}, None

    async def _seals(self, *_):
        async def lines(_):
            for line in ():
                yield line

        return SimpleNamespace(sealed_until=lambda _: 0, lines=lines)

    def _record(self, cluster):
        now_us, treated, in_block = T0 + self.second * S, set(), False
        for name, record in self.catalog.records.items():
            block = record.experiment.block_at(now_us)
            held = record.version_at(block).experiment
            if 0 <= block < record.blocks and cluster in record.clusters_at(block):
                in_block, off = True, any(one.covers(cluster) for one in record.suspended(now_us))
                if record.halted_us is None and not off and held.assignment()(cluster, block, 1)[0]:
                    treated.add(name)
        served = self._serve(self.second, cluster, treated) if in_block else {}
        self._kinds.add(tuple(name for name in served if not name.startswith("other")))
        present = {presence_of(name): (count, mean is not None) for name, (count, mean) in served.items()}
        for metric, (count, mean) in (served | present).items():
            if mean is None:
                continue
            total = self._random.binomial(count, mean) if mean <= 1 else count * mean
            before = self._totals[cluster][metric]
            self._totals[cluster][metric] = before[0] + count, before[1] + float(total)
            for start_us in {record.experiment.start_us for record in self.catalog.records.values()}:
                if start_us <= now_us < start_us + OPENING_US:
                    add_total(self._openings[cluster][start_us], metric, count, [float(total)])
