"""Keeping a source open for each target that is given or discovered, and scraping it."""

import asyncio
import contextlib
import hashlib

import aiohttp

from switchback.agent.options import Scraping
from switchback.agent.series.discovery import Discovery, without_password
from switchback.agent.series.exposition import ACCEPT, parse_exposition
from switchback.agent.series.fetch import TIMEOUT_S, fetch, new_session
from switchback.agent.series.increases import CLOCK_SLACK_US
from switchback.agent.series.points import Reading, Rules
from switchback.agent.series.source import NOT_OWNER, Source, Sources, warn_once
from switchback.clock import SECOND_US
from switchback.errors import InputError, SwitchbackError
from switchback.wire.limits import MAX_LABEL_CHARACTERS

MAX_BODY_BYTES = 64 << 20
FILES_EVERY_S = 1.0
_HEADERS = {"Accept": ACCEPT, "X-Prometheus-Scrape-Timeout-Seconds": str(TIMEOUT_S)}


def name_of(url: str, prefix: str = "") -> str:
    name = prefix + without_password(url)
    if len(name) <= MAX_LABEL_CHARACTERS:
        return name
    return f"{name[: MAX_LABEL_CHARACTERS - 17]} {hashlib.sha256(name.encode()).hexdigest()[:16]}"


class Scraper:
    def __init__(self, scraping: Scraping, sources: Sources, agent: str) -> None:
        self._scraping = scraping
        self._sources = sources
        self._agent = agent
        self._every_s = scraping.every_us / SECOND_US
        self._listed: dict[str, frozenset[str]] = {"": frozenset(scraping.urls)}
        """By discovery."""
        self._unlisted: dict[str, asyncio.Event] = {}
        """By target that is being read. Set once it should be let go."""
        self._lists: list[Source] = []
        self._stopping = asyncio.Event()

    def stop(self) -> None:
        self._stopping.set()
        for unlisted in self._unlisted.values():
            unlisted.set()

    async def run(self) -> None:
        """Return once stopped, and every source is closed."""
        async with new_session() as session, asyncio.TaskGroup() as tasks:
            self._follow(tasks, session, 0)
            for place in self._scraping.discoveries:
                tasks.create_task(self._discover(tasks, session, Discovery(place, self._scraping.matchers)))
            await self._stopping.wait()

    def _follow(self, tasks: asyncio.TaskGroup, session: aiohttp.ClientSession, listed_us: int) -> None:
        listed = frozenset[str]().union(*self._listed.values())
        for url in self._unlisted.keys() - listed:
            self._unlisted[url].set()
        for url in () if self._stopping.is_set() else listed - self._unlisted.keys():
            self._unlisted[url] = asyncio.Event()
            tasks.create_task(self._read(session, url, listed_us))

    async def _discover(
        self, tasks: asyncio.TaskGroup, session: aiohttp.ClientSession, discovery: Discovery
    ) -> None:
        """It is a source too, with no series. It is named missing while a target could have come unseen."""
        every_s = self._every_s if "://" in discovery.place else min(self._every_s, FILES_EVERY_S)
        listed_us = 0
        async with self._sources.opened(name_of(discovery.place, f"{self._agent}'s list "), "reader") as own:
            self._lists.append(own)
            while not self._stopping.is_set():
                began = own.now()
                try:
                    self._listed[discovery.place] = await discovery.targets(session, every_s)
                except SwitchbackError as error:
                    own.say(f"The last targets are kept, since {error}.")
                    own.rest(expected=True)
                else:
                    self._follow(tasks, session, listed_us)
                    own.vouch(was_unread=bool(own.problem))
                    own.say("")
                    listed_us = began.low_us if began else 0
                await _wait(self._stopping, every_s)
            self._lists.remove(own)
            own.end(lost=bool(own.problem))

    async def _read(self, session: aiohttp.ClientSession, url: str, listed_us: int) -> None:
        unlisted, loop = self._unlisted[url], asyncio.get_running_loop()
        async with self._sources.opened(name_of(url)) as source:
            source.listed_us = listed_us
            while not (source.ready or unlisted.is_set()):
                await source.until_ready(FILES_EVERY_S)
            for own in () if source.ready else self._lists:  # It came and went while no server answered.
                own.name_unread(listed_us)
            phase_s, answered = source.link.random.random() * self._every_s, False
            while source.ready:
                leaving = unlisted.is_set()
                answered = await self._scrape(session, url, source)
                if leaving:
                    break
                await _wait(unlisted, (phase_s - loop.time()) % self._every_s)
            if answered and source.moving and not self._stopping.is_set():
                await _wait(self._stopping, min(self._every_s, FILES_EVERY_S))  # It may be draining.
                answered = await self._scrape(session, url, source) and not source.moving
            stopping = self._stopping.is_set() and any(url in each for each in self._listed.values())
            source.end(lost=stopping or not answered, handing_over=stopping)
        del self._unlisted[url]

    async def _scrape(self, session: aiohttp.ClientSession, url: str, source: Source) -> bool:
        rules, began, clock = source.rules, source.now(), self._sources.link_config.clock
        if not (source.owns and rules.rules and began):
            source.say(NOT_OWNER if source.is_anothers else "")
            source.rest(expected=True)
            return False
        try:
            body, kind = await fetch(session, url, _HEADERS, MAX_BODY_BYTES)
            ended = source.now() or began
            shift_us = ended.middle_us - clock.wall_us() - CLOCK_SLACK_US
            if kind in ("text/html", "application/json"):
                raise InputError(f"it answers with {kind}, and not with metrics. Check the URL's path")
            async with self._sources.turn():
                points, started_us = parse_exposition(body, rules.names, "openmetrics" in kind)
                reading = Reading(points, began.low_us, ended.high_us, shift_us, True, started_us)
                source.see(reading, rules, 2 * self._scraping.every_us + TIMEOUT_S * SECOND_US)
        except SwitchbackError as error:
            source.say(f"It is not read, since {str(error).rstrip('.')}.")
            source.rest(expected=True)
            return False
        source.say("")
        _check_names(body, rules)
        return True


def _check_names(body: bytes, rules: Rules) -> None:
    for rule, _, selector in rules.selectors:
        if selector.family.removesuffix("_total").encode() not in body:
            warn_once(f"A target has no {selector.name}, of which {rule.metric} is made. Check the name.")


async def _wait(event: asyncio.Event, timeout_s: float) -> None:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(event.wait(), timeout_s)
