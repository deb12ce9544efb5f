"""Three regions, 70 to 140 ms apart. One is evacuated, one cut off, and one destroyed with its nodes.

Each of the first three clusters has its nodes in a region of its own. The fourth has some in every region,
and never has a home.
"""

import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import AbstractContextManager

from verification.harness import distance, network
from verification.harness.distance import REGIONS
from verification.harness.waiting import until

from .nodes import HOSTS
from .plan import CLUSTERS, SECOND, Experiment, now, sleep_until
from .stage import Stage

OWN, SHARED = dict(zip(REGIONS, CLUSTERS, strict=False)), CLUSTERS[3]
EVACUATED_S = 16


class Regions(Stage):
    experiments = (
        Experiment("patient", 5, 60, 1800),
        Experiment("hasty", 2, 60, 1800),
        Experiment("halted", 5, 60, 1800),
    )
    seconds = 220
    out_s = 25
    """Longer than any batch may wait, so none is saved by the region's return."""
    has_homes = False

    def start_servers(self) -> None:
        names = self.servers.names
        self.hosts = distance.in_three_regions(names)
        faults = self.evacuate, self.cut, self.destroy
        self.victims = dict(zip(self.random.sample(REGIONS, 3), faults, strict=True))
        if len(names) < 9:  # A toy. Only the first region can be a home, and it is only destroyed.
            self.victims = {REGIONS[0]: self.destroy}
            self.seconds, self.out_s, self.rate, self.start_offset_us = 70, 3, 200, 5 * SECOND
        self.homes = set(self.victims) if self.has_homes else set()
        self.servers.boot(distance.zones_of(len(names)))
        if self.homes:
            self.servers.ask("homes", *(f"{region}={OWN[region]}" for region in self.homes))
        self.await_whole()

    def lanes(self) -> list[Callable[[], object]]:
        self.living: dict[str, dict[int, str]] = {region: {} for region in REGIONS}
        for region in REGIONS:
            leaves = (
                {"until": self.start + EVACUATED_S * SECOND}
                if self.victims.get(region) == self.evacuate
                else {}
            )
            self.populate(region, **leaves)
        return [self.story]

    def story(self) -> None:
        self.wait_until(6)
        until(self.each_has_a_seal)
        self.look_at_distances()
        for region, fault in self.victims.items():
            fault(region)
        loaded = now() < self.faults.at(1) - 15 * SECOND
        self.diary.expect("regions", "the last region was back under load", loaded, True)

    def each_has_a_seal(self) -> bool:
        seals = self.servers.api.seals(self.servers.url(self.servers.names[0]), self.experiments[0].name)
        return {seal["cluster"] for seal in seals} == set(CLUSTERS)

    def evacuate(self, region: str) -> None:
        """Its nodes leave in order while the others grow, and then its servers stop."""
        self.wait_until(EVACUATED_S - 2)
        for other in set(REGIONS) - {region}:
            self.start_node(other, OWN[other])
        for number in self.living[region]:
            self.nodes.processes[number].wait(100)
        self.living[region] = {}
        with self.fault("evacuate a region", region):
            self.servers.stop(*self.servers_in(region))
            self.go_on_without(region)
            self.servers.up()
        self.populate(region)
        self.await_whole()

    def cut(self, region: str) -> None:
        self.await_living(region)
        with self.fault("cut a region", region), self.unplugged(region):
            self.go_on_without(region)
        self.await_whole()

    def destroy(self, region: str) -> None:
        """It is unplugged first, so that no connection is seen to close. Empty machines take its place."""
        streams, names = self.await_living(region), self.servers_in(region)
        with self.fault("destroy a region", region):
            with self.unplugged(region):
                for number in self.living[region]:
                    with self.faults.fault("vanish", node=number):
                        self.nodes.processes[number].kill()
                self.servers.kill(*names)
                for name in names:
                    self.faults.empty(name)
                for number, cluster in self.living[region].items():
                    if cluster == SHARED or region not in self.homes:
                        self.servers.ask("mark", cluster, streams[number], "--gone")
                self.go_on_without(region)
            self.servers.up()
            if region in self.homes:
                self.give_up(region)
        self.populate(region)
        self.await_whole()

    def give_up(self, region: str) -> None:
        since = now()
        blocks = self.servers.ask("give-up", str(self.servers.folder), "--force")["blocks"]
        lengths_us = {each.name: each.block_s * SECOND for each in self.experiments}
        ends = [self.start + (lost["last_block"] + 1) * lengths_us[lost["experiment"]] for lost in blocks]
        self.diary.note("given_up", cluster=OWN[region], blocks=blocks, since=since)
        sleep_until(max(ends, default=0))

    def populate(self, region: str, **traits: int) -> None:
        for cluster in OWN[region], SHARED:
            self.start_node(region, cluster, **traits)

    def start_node(self, region: str, cluster: str, **traits: int) -> None:
        number = self.nodes.start(cluster, HOSTS[OWN[region]], lone_spool=True, region=region, **traits)
        self.living[region][number] = cluster

    def await_living(self, region: str) -> dict[int, str]:
        """Until each of its nodes has had an answer. Returns their streams."""

        def answered() -> set[int]:
            return {event["node"] for event in self.diary.read() if event["kind"] == "flush" and event["ok"]}

        while self.living[region].keys() - answered() and now() < self.faults.at(1):
            time.sleep(1)
        return {event["number"]: event["stream"] for event in self.diary.read() if event["kind"] == "born"}

    def servers_in(self, region: str) -> list[str]:
        return [name for name in self.servers.names if name in self.hosts[region]]

    def fault(self, what: str, region: str) -> AbstractContextManager[None]:
        return self.faults.fault(what, servers=self.servers_in(region), region=region)

    def unplugged(self, region: str) -> AbstractContextManager[None]:
        others = [host for other in REGIONS if other != region for host in self.hosts[other]]
        return network.dropping(network.between(self.hosts[region], others))

    def look_at_distances(self) -> None:
        """Whom the nodes of each region call, and how soon a new one is confirmed."""
        for region, cluster in OWN.items():
            there, spool = network.prefix(HOSTS[cluster]), self.folder / f"spool-joiner-{region}"
            lines = subprocess.check_output([*there, "ss", "-Htn", "state", "established"], text=True)
            called = {line.split()[-1].partition(":")[0] for line in lines.splitlines()}
            near = set(map(network.address, self.servers_in(region)))
            self.diary.expect("nearness", f"{region} calls {called}", bool(called) and called <= near, True)
            spool.mkdir()
            joiner = [sys.executable, "-m", f"{__package__}.joiner", cluster, str(self.servers.config_path)]
            took_s = int(subprocess.check_output([*there, *joiner, str(spool)])) / SECOND
            self.diary.note("summary", text=f"A joiner in {region} was confirmed in {took_s:.2f} s")
            self.diary.expect("nearness", f"a joiner in {region} took {took_s} s", took_s < 2, True)

    def go_on_without(self, region: str) -> None:
        time.sleep(self.out_s)
        survivor = next(name for name in self.servers.names if name not in self.hosts[region])
        status = self.servers.await_index(survivor, "status")
        if region in self.homes:
            said = any(f"at home in {region} " in concern["text"] for concern in status["attention"])
            self.diary.expect("regions", f"`status` says who waits for {region}", said, True)
        else:
            lost = [server["storage"]["lost_bytes"] for server in status["servers"] if server["storage"]]
            self.diary.expect("regions", f"a loss is shown without {region}", any(lost), False)
        can_bear = status["can_bear"]["loss"]
        self.diary.expect("regions", f"it can bear another loss like {region}", can_bear == "region", False)

    def await_whole(self) -> None:
        done = self.servers.run("wait", str(self.servers.folder), "--timeout", "100s")
        words = "lose their raw measurements" if self.homes else "any one region"
        said = words in done.stdout or done.stdout + done.stderr[-300:]
        self.diary.expect("regions", f"`wait` says {words!r}", said, True)


class Homes(Regions):
    seconds = 240
    has_homes = True
