"""Two teams, an admin, CI and Alertmanager share an install, through its real routes.

Nodes are cut off, caches fail to flip, and any request may come again much later. The checks use only what
these callers sent and got, and what the nodes served:

1. After a stop exits with 0, nothing that it covers runs treatment until somebody sends a new `resume`.
2. An alert that is new pauses, and one that is not new does not.
3. A request that comes again makes no new version.
4. No answer to a team has a word of the other team's.
"""

import asyncio
import itertools
import json
import math
from collections import Counter
from collections.abc import Iterator
from fnmatch import fnmatchcase
from typing import Any, NamedTuple
from urllib.parse import urlencode

import msgspec

from switchback.api.credentials import token_hash
from switchback.clock import SECOND_US
from switchback.server.catalog.credentials import Credential
from switchback.server.catalog.scope import Scope
from switchback.server.results.status import status_of
from switchback.wire.stamp import Status
from verification.simulation.api import Api, Call
from verification.simulation.clocks import true_us
from verification.simulation.loop import simulate
from verification.simulation.network import EVERYONE
from verification.simulation.story import seconds
from verification.simulation.world import World

CLUSTERS = "red-1", "red-2", "blue-1", "blue-2"
SCOPES = {"admin": "*", "red": "red-*", "blue": "blue-*"}
"""By token. All that is a team's own has its colour in its name."""
FIRST_CLUSTERS = {"of-red": ["red-1"], "of-blue": ["blue-1"], "shared": ["red-1", "blue-2"]}
LASTS_S = 60
_WAITS_S = 4


class Stop(NamedTuple):
    """One that exited with 0."""

    confirmed_us: int
    asked_us: int
    experiments: list[str]
    patterns: list[str]
    is_final: bool
    what: str


class Outcome(NamedTuple):
    failures: list[str]
    counts: Counter[str]


def run_seed(seed: int) -> Outcome:
    async def run() -> Outcome:
        return await OnCall(World(seed)).run()

    return simulate(run())


async def issue_tokens(world: World) -> None:
    credentials = [
        Credential(
            sha256=token_hash(token), role="admin", label=token, clusters=(pattern,) * (pattern != "*")
        )
        for token, pattern in SCOPES.items()
    ]
    server = world.install.machines["s1"].server
    await server.process.spawn(server.core.catalog.change_credentials(lambda _: credentials))


class OnCall:
    def __init__(self, world: World) -> None:
        self._world, self._random, self._api = world, world.random, Api(world.install)
        self._numbers = itertools.count()
        self._files: dict[str, dict[str, Any]] = {}
        self._sent: list[Call] = []
        self._stops: list[Stop] = []
        self._resumes: list[tuple[int, str]] = []
        """When each was first sent, and its experiment, if it has one."""
        self._alerts: dict[int, dict[str, Any]] = {}
        self._failures: list[str] = []
        self._counts = Counter[str]()

    async def run(self) -> Outcome:
        world, random = self._world, self._random
        for cluster in CLUSTERS:
            world.node(cluster, rate=2), world.node(cluster, cache=True, rate=2)
        await world.started()
        await self._set_up()
        acts = [self._pause] * 4 + [self._resume, self._apply, self._repeat] * 3
        acts += [self._alert, self._look] * 2 + [self._halt] * random.randint(0, 1)
        end_us = true_us() + LASTS_S * SECOND_US
        async with asyncio.TaskGroup() as tasks:
            while true_us() < end_us:
                if random.random() < 0.2:
                    tasks.create_task(self._fault())
                await random.choice(acts)()
                await asyncio.sleep(random.expovariate(1))
        return Outcome([*self._failures, *self._treatment_after_stops()], self._counts)

    async def _set_up(self) -> None:
        await issue_tokens(self._world)
        for name, clusters in FIRST_CLUSTERS.items():
            blocks, lease_us = self._random.choice([16, 80, 80]), self._random.choice([3, 20]) * SECOND_US
            planned = self._world.experiment(
                name, clusters, block_us=SECOND_US, blocks=blocks, lease_us=lease_us, hold_us=0
            )
            self._files[name] = msgspec.to_builtins(planned) | {"start_us": None}
            answer = await self._ask("admin", "/v1/experiments", {"experiment": self._files[name]})
            assert answer[0] == 200, answer
        await asyncio.sleep(4)

    async def _ask(self, token: str, path: str, body: Any = None) -> tuple[int, Any]:
        status, answer = await self._api.ask(call := Call(token, path, body))
        self._check_words(token, path, answer)
        if status == 200 and body is not None:
            self._sent.append(call)
        return status, answer

    def _check_words(self, token: str, what: str, answer: Any) -> None:
        if (other := {"red": "blue", "blue": "red"}.get(token)) and f"{other}-" in json.dumps(answer):
            self._failures.append(f"{what} showed {token} a word of {other}'s: {answer}")

    def _caller(self) -> tuple[str, str]:
        """A token, and an experiment that it may stop."""
        token = self._random.choice(list(SCOPES))
        return token, self._random.choice(["shared", f"of-{token}"] if token != "admin" else [*self._files])

    async def _fault(self) -> None:
        node, lasts_s = self._random.choice(self._world.nodes), self._random.uniform(2, 25)
        if node.in_force is None:
            heal = self._world.network.cut((node.place,), EVERYONE)
            await asyncio.sleep(lasts_s)
            heal()
        else:
            node.is_stuck = True
            await asyncio.sleep(lasts_s)
            node.is_stuck = False

    async def _pause(self) -> None:
        (token, name), asked_us = self._caller(), true_us()
        name, own = self._random.choice([name, ""]), [SCOPES[token]]
        patterns = self._random.choice([[], own, *[["red-*"], ["blue-*", "red-2"]] * (token == "admin")])
        path = f"/v1/experiments/{name}/pause" if name else "/v1/pause"
        reason = f"{token}-reason"
        body = {"clusters": patterns, "reason": reason, "request": str(next(self._numbers))}
        status, paused = await self._ask(token, path, body)
        if status != 200 or paused["beyond_token"] or (patterns and not paused["experiments"]):
            return
        names = [each["name"] for each in paused["experiments"]]
        query = {"experiment": names, "pause": paused["pause"], "cluster": patterns, "ended": int(not name)}
        if await self._is_confirmed(token, f"/v1/receipts?{urlencode(query, True)}"):
            what = f"{token}'s {path} of {patterns}"
            self._note(
                Stop(true_us(), asked_us, [name] if name else [*self._files], patterns or own, False, what)
            )

    async def _halt(self) -> None:
        (token, name), asked_us = self._caller(), true_us()
        status, _ = await self._ask(token, f"/v1/experiments/{name}/halt?reason={token}-reason", {})
        if status == 200 and await self._is_confirmed(token, f"/v1/experiments/{name}/exposure"):
            self._note(Stop(true_us(), asked_us, [name], ["*"], True, f"{token}'s halt"))

    def _note(self, stop: Stop) -> None:
        self._stops.append(stop)
        self._counts["halt" if stop.is_final else "pause"] += 1

    async def _is_confirmed(self, token: str, path: str) -> bool:
        for _ in range(2 * _WAITS_S):
            status, answer = await self._ask(token, path)
            if status == 200 and not (
                answer if isinstance(answer, list) else any(answer["exposures"].values())
            ):
                return True
            await asyncio.sleep(0.5)
        self._counts["unconfirmed"] += 1
        return False

    async def _resume(self, name: str | None = None) -> None:
        name = self._random.choice(["", "", *self._files]) if name is None else name
        self._resumes.append((true_us(), name))
        path = f"/v1/experiments/{name}/resume" if name else "/v1/resume"
        await self._ask("admin", path, {"request": str(next(self._numbers))})

    async def _apply(self) -> None:
        """A team's experiment stays its own, unless this is one that it shares."""
        name = self._random.choice(list(self._files))
        colour = name.removeprefix("of-")
        allowed = [each for each in CLUSTERS if name == "shared" or each.startswith(colour)]
        clusters = self._random.sample(allowed, self._random.randint(1, 2))
        if self._random.random() < 0.7:
            self._files[name] = self._files[name] | {"weights": dict.fromkeys(clusters, 1.0)}
        body = {"experiment": self._files[name], "request": str(next(self._numbers))}
        await self._ask("admin", f"/v1/experiments/{name}/apply", body)

    async def _repeat(self) -> None:
        call, before = self._random.choice(self._sent), self._versions()
        self._check_words(call.token, call.path, (await self._api.send(call))[1])
        self._counts["repeat"] += 1
        if self._versions() != before:
            self._failures.append(f"a repeat of {call.path} made a new version")

    def _versions(self) -> list[int]:
        return [len(each.versions) for each in self._world.records()]

    async def _alert(self) -> None:
        numbers = self._random.sample(range(5), self._random.randint(1, 3))
        is_new, before = not self._alerts.keys() >= set(numbers), self._pauses()
        for each in numbers:
            labels, starts_at = {"alertname": str(each)}, f"2020-01-01T00:00:0{each}Z"
            self._alerts[each] = {"status": "firing", "labels": labels, "startsAt": starts_at}
        await self._ask("admin", "/v1/alertmanager", {"alerts": [self._alerts[each] for each in numbers]})
        self._counts["alert"] += 1
        after = self._pauses()
        if any(after[name] - before[name] != is_new for name in after):
            self._failures.append(f"the alerts {numbers}, {'some' if is_new else 'none'} new, made {after}")

    def _pauses(self) -> dict[str, int]:
        """Of the experiments that have some seconds left."""
        soon_us = self._world.evidence.fleet_time(true_us()).high_us + 2 * SECOND_US
        records = (each for each in self._world.records() if each.state(soon_us) == "running")
        return {each.name: len(each.pauses) for each in records}

    async def _look(self) -> None:
        token = self._random.choice(["red", "blue"])
        for path in "/v1/experiments", "/v1/histories":
            await self._ask(token, path)
        catalog = self._world.install.machines["s1"].server.core.catalog
        status = status_of(catalog, await self._api.reports(), scope=Scope((SCOPES[token],)))
        self._check_words(token, "status", msgspec.to_builtins(status))
        if "shared" not in [each.name for each in status.experiments]:
            self._failures.append(f"the status of {token} lacks what it shares")

    def _treatment_after_stops(self) -> Iterator[str]:
        for stop, name in ((each, its) for each in self._stops for its in each.experiments):
            later = (us for us, its in self._resumes if us >= stop.asked_us and its in ("", name))
            until_us = math.inf if stop.is_final else min(later, default=math.inf)
            for served in self._world.evidence.requests:
                cluster, applied = served.client.cluster, served.in_force or {}
                is_covered = any(fnmatchcase(cluster, each) for each in stop.patterns)
                stamps = (each for each in served.first_stamps if each.status is Status.CONFIRMED)
                is_treated = any(each.experiment == name and each.arm for each in stamps)
                is_treated |= applied.get(name) == "new"
                if is_covered and is_treated and stop.confirmed_us < served.began_us < until_us:
                    who = f"{served.client.name} of {cluster} ran {name} at {seconds(served.began_us)}"
                    yield f"{who}, though {stop.what} had exited with 0 at {seconds(stop.confirmed_us)}"
                    break
