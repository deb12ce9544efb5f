"""What one target counts of a server that may have other names, and what it names when that changes."""

from switchback.agent.series.duplicate_targets import DuplicateTargets
from switchback.agent.series.points import Reading
from switchback.agent.series.source import NOT_OWNER, Source
from switchback.wire.source_names import name_of

SECOND_READER = (
    "Another agent reads this address too, and nothing shows that both reach one process, so it is named "
    "missing. Export process_start_time_seconds, scrape it on 127.0.0.1, or give it to one agent."
)


class Share:
    def __init__(
        self, url: str, source: Source, duplicate_targets: DuplicateTargets, *, is_local: bool
    ) -> None:
        """Agents that have one name for a local target are on one machine."""
        self._is_local = is_local
        self._url, self._source, self._duplicate_targets = url, source, duplicate_targets
        self._aside_since_us = self._aside_at_us = 0
        """Its first and its latest reading since another name may have counted for it."""
        self._unsure: Reading | None = None
        """Its latest reading, if that was set aside on slight evidence."""
        self._server = ""
        """The run id of the server that its latest reading counts."""

    def resumed(self) -> Reading | None:
        """Its last reading, if a probe has since shown that nobody counts for it. It counts from there."""
        unsure, self._unsure = self._unsure, None
        if (
            not unsure
            or self._source.is_anothers
            or self._duplicate_targets.of(self._url)
            or self._duplicate_targets.covered_us(self._url)
        ):
            return None
        self._aside_since_us = self._aside_at_us = 0
        return unsure

    def of(self, reading: Reading) -> Reading | None:
        """Without the series that another name counts. None if that leaves nothing."""
        url, source, duplicate_targets, page, self._server = (
            self._url,
            self._source,
            self._duplicate_targets,
            reading.page,
            "",
        )
        source.started_us = page.started_us
        if source.is_anothers:
            duplicate_targets.note_anothers(url)
            source.claim(source.server and page.server)
            is_unverified = page.is_anonymous and not self._is_local and source.rules.reads_any(page)
            source.say(SECOND_READER if is_unverified else NOT_OWNER, may_be_another=is_unverified)
            return None
        if page.is_down and duplicate_targets.of(url):
            duplicate_targets.retire(url)
            source.claim("")
        elif (leader := duplicate_targets.leader_of(url)) != url:
            return self._beside(leader, reading)
        elif self._aside_since_us:
            source.doubt((max(duplicate_targets.covered_us(url), self._aside_since_us), reading.high_us), "")
            source.stand_aside()
            self._aside_since_us = self._aside_at_us = 0
        self._server = page.server if page.server and source.rules.reads_any(page) else source.server
        source.say("")
        return reading

    def claim(self) -> None:
        """Once the readings are settled. A server's first has no increase, so it needs no claim."""
        if self._server:
            self._source.claim(self._server)

    def note_silence(self, *, is_overdue: bool) -> None:
        """Another name may count until it is read again. So may another agent's, once it `is_overdue`."""
        self._duplicate_targets.retire(self._url)
        self._unsure = None
        self._source.started_us *= not self._source.is_anothers
        has_heirs = self._duplicate_targets.of(self._url) or (is_overdue and self._source.server)
        if has_heirs and (now := self._source.now()):
            self._aside_since_us = self._aside_since_us or now.low_us - self._source.silent_us
            self._source.claim("")

    def _beside(self, leader: str, reading: Reading) -> Reading | None:
        source, page = self._source, reading.page.without(self._duplicate_targets.shared(self._url, leader))
        source.claim("")
        source.say(f"It is not counted, since it is another name for {name_of(leader)}.")
        is_empty = not (page.points or page.levels or page.refused)
        if not self._duplicate_targets.is_sure(self._url, leader):
            source.doubt((self._aside_at_us or reading.low_us, reading.high_us), "")
            self._unsure = reading if is_empty else None
        if is_empty or not self._aside_at_us:
            source.stand_aside()
        self._aside_since_us, self._aside_at_us = self._aside_since_us or reading.low_us, reading.high_us
        return None if is_empty else reading._replace(page=page)
