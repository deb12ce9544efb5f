"""The checks of a relay's clients, which seals know by name and not by stream, and a lie for each."""

from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from . import checks
from .checks import CLOCK, CONFIRMED, FLEET_ERROR_US, Findings, fates, flag, troubled
from .diary import Event
from .doctor import Lie, wrong_answers
from .plan import CLUSTERS, HALTED, PATIENT, ROWS_PER_START, SECOND
from .read_checks import judged
from .record import Array, Record

TRUSTED_US = 3 * SECOND
REPORT_US = 11 * SECOND
"""A loss is named from the relay's last report, which is at most this old."""
NOTICE_US = SECOND
"""A relay that is running dates a death within this."""
OWN_SPANS = 255
"""So many of a relay's spans have their clients' names. The next has the relay's, and covers the rest."""


def name_of(r: Record, row: int) -> str:
    number = r.sent["node"][row]
    return f"{number}.{r.sent['index'][row] // ROWS_PER_START}" if number in r.jobs else str(number)


def spans_by_name(r: Record, name: str) -> dict[str, list[Event]]:
    spans = defaultdict(list)
    for seal in r.final[name]["blocks"]:
        for span in seal["missing"]:
            spans[span["node"]].append(span)
    return spans


def spans_of_clients(r: Record, name: str) -> dict[str, list[Event]]:
    """A relay's name stands for its clients only once it has no room left for theirs."""
    spans = spans_by_name(r, name)
    relays = {node["relay"] for node in r.nodes.values()}
    own = [m for client in spans.keys() - relays for m in spans[client]]

    def had_no_room(span: Event) -> bool:
        return sum(m["stream"] == span["stream"] and m["from_us"] <= span["to_us"] for m in own) >= OWN_SPANS

    return spans | {relay: list(filter(had_no_room, spans[relay])) for relay in relays}


def is_named(r: Record, spans: dict[str, list[Event]], client: str, since: float, until: float) -> bool:
    ours = spans[client] + spans[r.nodes[int(client.partition(".")[0])]["relay"]]
    return any(m["from_us"] <= until + FLEET_ERROR_US and since - FLEET_ERROR_US < m["to_us"] for m in ours)


def end_of(r: Record, name: str) -> int:
    return int(max(seal["end_us"] for seal in r.final[name]["blocks"]))


def on_machine(r: Record, relay: str) -> Array:
    return np.isin(r.sent["node"], [number for number, node in r.nodes.items() if node["relay"] == relay])


def tables_expire(r: Record) -> Findings:
    """2. Nothing is confirmed 3 s after its relay stopped running"""
    for away in r.of("away"):
        over = (r.sent["asked"] > away["since"] + TRUSTED_US) & (r.sent["begun"] < away["at"])
        for name in r.final:
            wrong = over & on_machine(r, away["relay"]) & (r.stamp(name, "status") == CONFIRMED)
            yield from flag(wrong, r.sent["id"], f"{name}: confirmed with no relay since {away['since']}")


def closes(r: Record) -> Findings:
    """3. All that a job recorded is counted if its Close succeeded"""
    absent, late = fates(r, list(r.stored))
    for number, jobs in r.jobs.items():
        span = r.span(number)
        said = jobs["is_acknowledged"][r.sent["index"][span] // ROWS_PER_START] > 0
        yield from flag(said & (absent | late)[span], r.sent["id"][span], "closed, but not counted")


def losses_are_named(r: Record) -> Findings:
    """5. What a seal lacks lies in a span that names that client, or its relay"""
    for name, s in r.stored.items():
        lacking = np.bincount(s["sent"][~s["late"]], minlength=len(r.sent["id"])) == 0
        lacking &= (r.sent["returned"] > 0) & (r.sent["returned"] < end_of(r, name) - FLEET_ERROR_US)
        spans = spans_of_clients(r, name)
        for row in np.flatnonzero(lacking).tolist():
            since, until = r.sent["finished"][row], r.sent["returned"][row]
            lacking[row] = not is_named(r, spans, name_of(r, row), since, until)
        yield from flag(lacking, r.sent["id"], f"{name}: neither counted nor named missing")


def losses_have_causes(r: Record) -> Findings:
    """3, 5. Every block seals, nothing is late, and only a damaged or unserved client is missing"""
    damaged = {str(fault["node"]) for fault in r.of("fault") if fault["what"] == "damage"}
    ends = {str(fault["node"]): fault["at"] for fault in r.of("fault") if fault["what"] == "crash"}
    for number, jobs in r.jobs.items():
        ends |= {f"{number}.{i}": jobs["ended"][i] for i in np.flatnonzero(jobs["is_acknowledged"] == 0)}
    for name, s in r.stored.items():
        yield from flag(s["late"], s["id"], f"{name}: late")
        schedule, seals = r.final[name]["schedule"], r.final[name]["blocks"]
        if name != HALTED.name and (
            schedule["leases_end_us"] or len(seals) != schedule["blocks"] * len(CLUSTERS)
        ):
            yield f"{name} has halted, or has only {len(seals)} seals"
        for client, spans in spans_by_name(r, name).items():
            relay = r.nodes[int(client.partition(".")[0])]["relay"] if client in ends else client
            machine = {"number": 0, "cluster": "", "relay": relay}
            for m in spans if client not in damaged else ():
                if m["reason"] != "lost" or not troubled(r, machine, m["from_us"], m["to_us"] + REPORT_US):
                    yield f"{name}: nothing explains {m}"


def killed(r: Record) -> Iterator[tuple[str, float, float]]:
    """Each one's name, and between when its last sign of life lies."""
    for fault in r.of("fault"):
        if fault["what"] == "crash":
            rows = r.span(fault["node"])
            recorded = r.sent["finished"][rows][r.sent["returned"][rows] > 0]
            yield str(fault["node"]), recorded.max(initial=0), fault["at"]
    for number, jobs in r.jobs.items():
        for index in np.flatnonzero(jobs["is_killed"]):
            yield f"{number}.{index}", jobs["connected"][index], jobs["ended"][index]


def client_deaths(r: Record) -> Findings:
    """5. Each killed client is one death at its time, or is named as lost. No other client has died"""
    for name in r.final:
        died = [each for key, listed in r.died.items() if key[0] == name for each in listed]
        times, spans = {each["node"]: each["alive_us"] for each in died}, spans_of_clients(r, name)
        yield from (
            f"{name}: {c} died {n} times" for c, n in Counter(d["node"] for d in died).items() if n > 1
        )
        for client, since, until in killed(r):
            alive_us = times.pop(client, 0)
            is_lost = is_named(r, spans, client, since, until)
            is_dated = since - FLEET_ERROR_US <= alive_us <= until + NOTICE_US
            if not (is_lost or is_dated) and until + NOTICE_US < end_of(r, name):
                yield f"{name}: {client} died in {since:.0f} to {until:.0f}, and the seals say {alive_us}"
        yield from (f"{name}: {client} did not die" for client in times)


def calm_jobs(r: Record) -> Array:
    """The first requests of the jobs that a healthy relay answered in time, with no server's fault near."""
    harmed = {fault.get("relay") for fault in r.of("fault")}
    calm = np.zeros(len(r.sent["id"]), bool)
    for number, jobs in r.jobs.items():
        if r.nodes[number]["relay"] not in harmed:
            job, place = np.divmod(r.sent["index"][span := r.span(number)], ROWS_PER_START)
            calm[span] = (place == 0) & ((jobs["connected"] - jobs["started"])[job] < SECOND)
    for fault in (fault for fault in r.of("fault") if "servers" in fault):
        calm &= (r.sent["begun"] < fault["since"]) | (r.sent["asked"] > fault["at"] + 10 * SECOND)
    return calm


def first_requests(r: Record) -> Findings:
    """A new process has a confirmed arm for its first request, unless it is too near a boundary to tell"""
    before = r.blocks_at(PATIENT.name, r.sent["asked"] - FLEET_ERROR_US)
    at_boundary = before != r.blocks_at(PATIENT.name, r.sent["begun"] + FLEET_ERROR_US)
    status = r.stamp(PATIENT.name, "status")
    wrong = calm_jobs(r) & (status != CONFIRMED) & ~(at_boundary & (status == CLOCK))
    yield from flag(wrong, r.sent["id"], "unconfirmed beside a healthy relay")


def relays_live(r: Record) -> Findings:
    """No relay ends or raises by itself, and none keeps the file of a client that has gone"""
    yield from judged(r, "relays_live")


def lies(r: Record) -> Iterator[Lie]:
    name, s = PATIENT.name, r.stored[PATIENT.name]
    seal, status, handed = r.final[name]["blocks"][0], r.stamp(name, "status"), r.stamp(name, "handed")
    unserved_us = [
        (on_machine(r, away["relay"]) & (r.sent["begun"] < away["at"])) * (r.sent["asked"] - away["since"])
        for away in r.of("away")
    ]
    longest_unserved = np.argmax(np.max(unserved_us, axis=0))
    yield tables_expire, status, longest_unserved, CONFIRMED
    yield checks.no_guessing, handed, longest_unserved, 1
    yield checks.halts, r.stamp(HALTED.name, "status"), np.argmax(r.sent["asked"]), CONFIRMED
    yield first_requests, status, np.argmax(calm_jobs(r) & (status == CONFIRMED)), 1
    number, jobs = next(iter(r.jobs.items()))
    index = np.argmax(jobs["is_acknowledged"]) * ROWS_PER_START
    row = np.argmax((s["node"] == number) & (r.sent["index"][s["sent"]] == index))
    for check in closes, losses_are_named, checks.exactly_once:
        yield check, s["sent"], row, s["sent"][row] + 1  # One is lost, and the next is stored twice.
    yield checks.labels, s["stamp_arm"], row, 1 - s["stamp_arm"][row]
    yield checks.agreement, handed, (mine := np.argmax(status == CONFIRMED)), 1 - handed[mine]
    yield checks.acknowledgements, s["sent"], (row := np.argmax(s["node"] == 1)), s["sent"][row] + 1
    yield checks.tallies, seal["metrics"]["value"], "sum", seal["metrics"]["value"]["sum"] + 1e-6
    yield losses_have_causes, seal, "missing", [{"node": "1", "from_us": 0, "to_us": 1, "reason": "lost"}]
    named = spans_by_name(r, name)
    last_signs = {client: since for client, since, _ in killed(r) if client not in named}
    key, died = next(
        (key, died)
        for key, died in r.died.items()
        if key[0] == name and died and died[0]["node"] in last_signs
    )
    for untruth in died[1:], [*died, died[0]], [*died, died[0] | {"node": "1"}]:
        yield client_deaths, r.died, key, untruth
    yield client_deaths, died[0], "alive_us", last_signs[died[0]["node"]] - SECOND
    seals = r.final[name]["blocks"]
    misnamed = [each | {"missing": [m | {"node": "1"} for m in each["missing"]]} for each in seals]
    yield losses_are_named, r.final[name], "blocks", misnamed
    yield from wrong_answers(r, relays_live)
