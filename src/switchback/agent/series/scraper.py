"""Keeping a source open for each target that is given or discovered, and scraping it."""

import asyncio
import contextlib
import socket
from dataclasses import dataclass, field
from functools import partial
from urllib.parse import urlsplit

import aiohttp

from switchback.agent.options import Scraping
from switchback.agent.series import identity
from switchback.agent.series.discovery import Discovery, Target, Targets, given, merged
from switchback.agent.series.duplicate_probe import (
    Counts,
    Likeness,
    counts_of,
    duplicate_targets_among,
    likeness_of,
)
from switchback.agent.series.duplicate_targets import DuplicateTargets, Place
from switchback.agent.series.exposition import ACCEPT, check_whole, parse_exposition
from switchback.agent.series.fetch import TIMEOUT_S, Answer, RefusedError, fetch, new_session
from switchback.agent.series.machine import here, is_local
from switchback.agent.series.points import Page, Reading
from switchback.agent.series.rules import Rules
from switchback.agent.series.share import Share
from switchback.agent.series.source import NOT_OWNER, Ending, NotCountingError, Source
from switchback.agent.series.sources import Sources
from switchback.agent.series.stamps import blocks_at
from switchback.agent.series.turnover import Turnover
from switchback.clock import SECOND_US, Interval
from switchback.errors import InputError, SwitchbackError
from switchback.node.stamper import FOREVER_US
from switchback.wire.source_names import name_of

MAX_BODY_BYTES = 64 << 20
LISTS_EVERY_S = 1.0
"""A target that leaves in order lives only a second or two more."""
NAMES_EVERY_S = 5.0
PROBES_WITHIN_S = 1.0
"""For the readings that follow another at once, to show processes that answer by turns."""
UNLISTED_WITHIN_US = 5 * SECOND_US
"""A target that stops answering may be being scaled in, until this long after its next scrape."""
SAMPLED, SAMPLED_WITHIN_S = 8, 2.0


@dataclass
class _Followed:
    url: str
    target: Target
    has_moved: bool = False
    """Its name has left an address, where the old process may still answer. What follows is a new source."""
    unlisted: bool = False
    last_listed_us: int = 0
    """Once it is unlisted."""
    is_local: bool = False
    is_known: bool = False
    """A server has heard of its stream, so that blocks wait for it."""
    changed: asyncio.Event = field(default_factory=asyncio.Event)
    share: Share = field(init=False, repr=False)
    """Once its source is open."""


class Scraper:
    def __init__(self, scraping: Scraping, sources: Sources) -> None:
        self._scraping = scraping
        self._sources = sources
        self._every_s = scraping.every_us / SECOND_US
        self._listed: dict[str, Targets] = {"": {url: given(url) for url in scraping.urls}}
        """By discovery."""
        self._followed: dict[str, _Followed] = {}
        self._duplicate_targets, self._turnover = DuplicateTargets(), Turnover()
        self._duplicate_probe, self._lookups = asyncio.Lock(), asyncio.Semaphore(2)
        self._lists: list[Source] = []
        self._stopping = asyncio.Event()

    def stop(self) -> None:
        self._stopping.set()
        for each in self._followed.values():
            each.unlisted = True
            each.changed.set()

    async def run(self) -> None:
        """Return once stopped, and every source is closed."""
        async with new_session() as session, asyncio.TaskGroup() as tasks:
            self._follow(tasks, 0)
            for place in self._scraping.discoveries:
                tasks.create_task(self._discover(tasks, session, Discovery(place, self._scraping.matchers)))
            await self._stopping.wait()

    async def sample(self, rules: Rules) -> list[tuple[Page, Rules]]:
        """What some of the targets that answer now have for these rules, each under its own labels."""
        followed = sorted(self._followed.values(), key=lambda each: each.url)
        followed, found = followed[:: len(followed) // SAMPLED + 1], []
        async with new_session() as session:
            answers = await asyncio.gather(*(_sample(session, each, SAMPLED_WITHIN_S) for each in followed))
        for each, answer in zip(followed, answers, strict=True):
            with contextlib.suppress(InputError):
                if answer:
                    its = rules.under(each.target.listings)
                    found.append(
                        (await self._sources.parsed(len(answer.body), partial(_page, answer, its)), its)
                    )
        return found

    def _follow(self, tasks: asyncio.TaskGroup, listed_us: int) -> None:
        listed = merged(pair for each in self._listed.values() for pair in each.items())
        for url, each in self._followed.items():
            if listed.get(url) != each.target:
                each.target, each.unlisted = listed.get(url, each.target), each.unlisted or url not in listed
                each.last_listed_us = each.last_listed_us or listed_us * each.unlisted
                each.changed.set()
        for url in () if self._stopping.is_set() else listed.keys() - self._followed.keys():
            self._followed[url] = _Followed(url, listed[url])
            tasks.create_task(self._keep(self._followed[url], listed_us))

    async def _discover(
        self, tasks: asyncio.TaskGroup, session: aiohttp.ClientSession, discovery: Discovery
    ) -> None:
        """It is a source too, with no series. It is named missing while a target could have come unseen."""
        every_s = min(self._every_s, LISTS_EVERY_S)
        listed_us, failure, had_failed = 0, "", False
        name = name_of(discovery.place, f"{self._sources.agent}'s list ")
        async with self._sources.opened(name, "reader") as own:
            self._lists.append(own)
            while not self._stopping.is_set():
                began, had_failed = own.now(), had_failed or bool(failure)
                try:
                    self._listed[discovery.place] = await discovery.targets(session, every_s)
                    failure = discovery.failure
                except SwitchbackError as error:
                    failure = str(error)
                self._follow(tasks, listed_us)
                own.is_empty_list = not (failure or discovery.skipped or self._listed[discovery.place])
                if failure:
                    own.say(f"Some targets may be unknown, since {failure}.")
                    own.rest(patience_us=0)
                else:
                    own.say(discovery.skipped and f"{discovery.skipped}.")
                    if all(each.is_known for each in self._followed.values()):
                        own.vouch(was_unread=had_failed, until_us=self._awaited_from_us(own))
                        had_failed = False
                    listed_us = began.low_us if began else 0
                await _wait(self._stopping, every_s)
            self._lists.remove(own)
            own.end("unread" if failure or had_failed else "complete")

    def _awaited_from_us(self, own: Source) -> int:
        """A block waits to learn whether a target that left the list in it had died."""
        if not (now := own.now()):
            return FOREVER_US
        blocks = blocks_at(own.grant_state, now.low_us)
        leaving = filter(None, (each.last_listed_us for each in self._followed.values()))
        earlier = [at_us for at_us in leaving if blocks_at(own.grant_state, at_us) != blocks]
        return min(earlier + self._turnover.awaited_from_us(now.low_us, blocks), default=FOREVER_US)

    async def _keep(self, followed: _Followed, listed_us: int) -> None:
        """Each source has connections of its own, which end with it."""
        while True:
            places, followed.has_moved = await _places(followed.url), False
            watching = asyncio.create_task(_watch_name(followed, places, self._lookups))
            try:
                async with new_session() as session:
                    await self._read(session, followed, places, listed_us)
            finally:
                watching.cancel()
            if followed.unlisted or not followed.has_moved:
                break
            listed_us = 0
        del self._followed[followed.url]

    async def _read(
        self, session: aiohttp.ClientSession, followed: _Followed, places: set[Place], listed_us: int
    ) -> None:
        url, loop, name = followed.url, asyncio.get_running_loop(), name_of(followed.url)
        addresses = [address for address, *_ in places]
        followed.is_local = is_local(urlsplit(url).hostname or "", addresses)
        if followed.is_local:
            name = here(name, addresses)
        async with self._sources.opened(name) as source:
            source.listed_us, source.listings = listed_us, followed.target.listings
            followed.share = Share(url, source, self._duplicate_targets, is_local=followed.is_local)
            self._duplicate_targets.add(url, places)
            while not (source.ready or followed.unlisted):
                await source.until_ready(LISTS_EVERY_S)
            for own in () if source.ready else self._lists:  # It came and went while no server answered.
                own.name_unread(listed_us)
            followed.is_known = True
            if listed_us and (died_us := self._paired(source, arrives=True)):
                for own in self._lists[:1]:  # The stream of the target that it replaces has ended.
                    own.name_unread(died_us)
            if self._duplicate_targets.of(url):  # Its past may have been counted under another name.
                source.stand_aside()
            phase, answered = source.link.random.random(), False
            while source.ready:
                leaving, listings = followed.unlisted or followed.has_moved, followed.target.listings
                followed.changed.clear()
                answered = await self._scrape(session, followed, source)
                if leaving:
                    break
                others = (self._followed[each].target.listings for each in self._duplicate_targets.of(url))
                rules, source.listings = source.rules, listings.union(*others)
                if source.rules is rules:  # Or else what follows counts under other labels, from now.
                    every_s = self._every_s_of(followed)
                    await _wait(followed.changed, (phase * every_s - loop.time()) % every_s)
            source.end(await self._ending(session, followed, source, answered))
            self._duplicate_targets.remove(url)

    async def _ending(
        self, session: aiohttp.ClientSession, followed: _Followed, source: Source, answered: bool
    ) -> Ending:
        def is_moving() -> bool:
            return bool(source.meter and source.meter.increases.is_moving)

        if answered and is_moving() and not self._stopping.is_set():
            await _wait(self._stopping, min(self._every_s, LISTS_EVERY_S))  # It may be draining.
            answered = await self._scrape(session, followed, source) and not is_moving()
        is_overdue = source.silent_us > self._patience_us(followed) + TIMEOUT_S * SECOND_US
        if self._stopping.is_set() and any(followed.url in each for each in self._listed.values()):
            # A pod or a host that stops in order ends its app, and then the agent beside it.
            has_gone = source.meter and source.meter.increases.lives.was_refused
            return "uncertain" if followed.is_local and has_gone and not is_overdue else "handed_over"
        if answered:
            return "complete"
        if is_overdue or (
            source.problem
            and (followed.has_moved or self._paired(source, followed.last_listed_us, arrives=False))
        ):
            return "unread"
        return "uncertain"

    def _paired(self, source: Source, from_us: int = 0, *, arrives: bool) -> int | None:
        if not (source.owns and source.rules.rules and (now := source.now())):
            return None
        blocks = partial(blocks_at, source.grant_state)
        since = (from_us, blocks(from_us)) if from_us else None
        block_us = min((each.block_us for each in source.grant_state.experiments), default=0)
        return self._turnover.pair(
            now.low_us, blocks(now.low_us), arrives=arrives, since=since, block_us=block_us
        )

    def _every_s_of(self, followed: _Followed) -> float:
        return followed.target.every_s or self._every_s

    def _patience_us(self, followed: _Followed) -> int:
        return int(self._every_s_of(followed) * SECOND_US) + UNLISTED_WITHIN_US

    async def _scrape(self, session: aiohttp.ClientSession, followed: _Followed, source: Source) -> bool:
        source.due_us = int(self._every_s_of(followed) * SECOND_US)
        try:
            # Another agent's target is read too. It may be another process, or another name for some server.
            if not (source.rules.rules and (source.owns or source.is_anothers)):
                source.say(NOT_OWNER if source.is_anothers else "")
            elif await self._count(session, followed, source):
                if source.is_anothers:
                    source.rest(patience_us=None)
                return True
        except SwitchbackError as error:
            if source.meter and (now := source.now()):
                if isinstance(error, RefusedError):
                    source.meter.note_refusal(now.low_us)
                else:  # As in Prometheus, each failed scrape is an outage. A new target may be starting.
                    is_excused = isinstance(error, NotCountingError) or not source.meter.increases.read_us
                    source.meter.note_silence(now.low_us, self._patience_us(followed) * is_excused)
            source.say(
                NOT_OWNER if source.is_anothers else f"It is not read, since {str(error).rstrip('.')}."
            )
        patience_us = self._patience_us(followed)
        followed.share.note_silence(is_overdue=bool(source.rules.rules) and source.silent_us >= patience_us)
        source.rest(patience_us=patience_us)
        return False

    async def _count(self, session: aiohttp.ClientSession, followed: _Followed, source: Source) -> bool:
        url, rules, clock = followed.url, source.rules, self._sources.link_config.clock
        timeout_s, loop = followed.target.timeout_s or TIMEOUT_S, asyncio.get_running_loop()
        longest_us = int((2 * self._every_s_of(followed) + timeout_s) * SECOND_US)

        async def read(afresh: bool) -> bool:
            if not (began := source.now()):
                return False
            answer = await _get(session, followed, afresh)
            ended = source.now() or began
            shift_us = _shift_us(answer, began, ended, ended.middle_us - clock.wall_us())

            def parse() -> tuple[Page, Likeness | None]:
                (page := _page(answer, rules)).keep_timely(ended.middle_us - shift_us)
                return page, likeness_of(page)

            page, likeness = await self._sources.parsed(len(answer.body), parse)
            reading = Reading(page, began.low_us, ended.high_us, (shift_us,) * 2, True)
            self._duplicate_targets.see(url, reading, likeness)
            if self._duplicate_targets.duplicate_probe_for(url):
                await self._hold_duplicate_probe(
                    url, SAMPLED_WITHIN_S + 2 * (ended.high_us - began.low_us) / SECOND_US
                )
            if last := followed.share.resumed():
                await source.see(last, rules, longest_us)
                await source.settle()
            if own := followed.share.of(reading):
                await source.see(own, rules, longest_us)
            return True

        increases = source.meter.increases if source.meter else None
        if not await read(not increases or increases.read_us is None or increases.has_fallen):
            return False
        probes, until_s = 0, loop.time() + min(self._every_s_of(followed), PROBES_WITHIN_S)
        with contextlib.suppress(SwitchbackError):
            # The first may use the connection that was kept, so two are made however long they take.
            while (
                source.meter
                and probes < source.meter.increases.probes
                and (probes < 2 or loop.time() < until_s)
            ):
                probes += 1
                await read(afresh=True)
        await source.settle()
        followed.share.claim()
        return True

    async def _hold_duplicate_probe(self, url: str, within_s: float) -> None:
        """One at a time, since it settles every target that was waiting for one as it began."""

        async def read_all(urls: set[str]) -> dict[str, Counts]:
            followed = [each for each in self._followed.values() if each.url in urls]
            answers = await asyncio.gather(*(_sample(session, each, within_s) for each in followed))
            counts: dict[str, Counts] = {}
            for each, answer in zip(followed, answers, strict=True):
                if answer:
                    count = partial(counts_of, answer.body, likeness)
                    counts[each.url] = await self._sources.parsed(len(answer.body), count)
            return counts

        async with self._duplicate_probe, new_session() as session:
            if not (due := self._duplicate_targets.duplicate_probe_for(url)):
                return
            likeness, urls = due
            waiting = set(
                filter(self._duplicate_targets.awaits_duplicate_probe, urls)
            )  # A later reading may differ.
            first = await read_all(urls)
            second = await read_all(set(first))
            if url not in second:
                self._duplicate_targets.note_duplicate_probe(url, set(), {})
            for each in second:
                async with self._sources.turn():
                    if each in waiting and self._duplicate_targets.awaits_duplicate_probe(each):
                        matches = dict(duplicate_targets_among(first, second, each, likeness))
                        self._duplicate_targets.note_duplicate_probe(each, set(second), matches)


async def _sample(session: aiohttp.ClientSession, followed: _Followed, within_s: float) -> Answer | None:
    with contextlib.suppress(SwitchbackError, TimeoutError):
        return await asyncio.wait_for(_get(session, followed), within_s)
    return None


async def _get(session: aiohttp.ClientSession, followed: _Followed, afresh: bool = False) -> Answer:
    """With `afresh`, the connection is not kept, so that another process may take the next."""
    timeout_s = followed.target.timeout_s or TIMEOUT_S
    headers = {"Accept": ACCEPT, "X-Prometheus-Scrape-Timeout-Seconds": f"{timeout_s:g}"}
    headers |= {"Connection": "close"} if afresh else {}
    return await fetch(session, followed.url, headers, MAX_BODY_BYTES, timeout_s)


def _page(answer: Answer, rules: Rules) -> Page:
    if answer.kind in ("text/html", "application/json"):
        raise InputError(f"it answers with {answer.kind}, and not with metrics. Check the URL's path")
    check_whole(answer.body, openmetrics := "openmetrics" in answer.kind)
    page = parse_exposition(answer.body, rules, openmetrics)
    page.may_be_cut = not (openmetrics or answer.has_length)
    page.unidentified = identity.of_page(page, rules)
    return page


def _shift_us(answer: Answer, began: Interval, ended: Interval, own_us: int) -> int:
    """The target's clock is taken to agree with the agent's, as far as the date of its answer allows."""
    if answer.second is None:
        return own_us
    # A date is in whole seconds, and some servers renew theirs only once a second.
    date_us = answer.second * SECOND_US
    return min(max(own_us, began.low_us - date_us - 2 * SECOND_US), ended.high_us - date_us)


async def _watch_name(followed: _Followed, places: set[Place], lookups: asyncio.Semaphore) -> None:
    """A lookup that fails says nothing. Few run at once, or a silent DNS would take every thread."""
    is_address = urlsplit(followed.url).hostname in {address for address, *_ in places}
    while not (is_address or followed.has_moved):
        await asyncio.sleep(NAMES_EVERY_S)
        async with lookups:
            found = await _places(followed.url)
        followed.has_moved, places = bool(found and places - found), places | found
        if followed.has_moved:
            followed.changed.set()


async def _places(url: str) -> set[Place]:
    parts = urlsplit(url)
    try:
        async with asyncio.timeout(TIMEOUT_S):
            found = await asyncio.get_running_loop().getaddrinfo(
                parts.hostname, None, type=socket.SOCK_STREAM
            )
    except (OSError, ValueError):
        return set()
    return {(str(address[0]), parts.port or 0, parts.path, parts.query) for *_, address in found}


async def _wait(event: asyncio.Event, timeout_s: float) -> None:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(event.wait(), timeout_s)
