"""Warnings for mistakes that would otherwise be silent, since the request path never raises or logs."""

import logging
from collections.abc import Iterable

from switchback.clock import SECOND_US
from switchback.node.link.link import Link
from switchback.node.spool.recorder import Recorder

FIRST_CONTACT_US = 10 * SECOND_US
MAX_NAMES = 1024

_log = logging.getLogger("switchback")


class Warnings:
    """Says each thing once."""

    def __init__(self, link: Link, now_us: int) -> None:
        self._link = link
        self._began_us = now_us
        self._known: set[str] = set()
        self._told_unreached = False
        self._told: set[str] = set()

    def review(self, asked: Iterable[str], now_us: int) -> None:
        """`asked` has the experiments whose arm or settings requests have asked for."""
        link = self._link
        if link.grant:
            self._review_names(asked, [experiment.name for experiment in link.grant.experiments])
        elif not (link.introduced or self._told_unreached) and now_us - self._began_us > FIRST_CONTACT_US:
            self._told_unreached = True
            _log.warning(
                "A node of %s has reached no server yet, so it runs control and keeps trying (%s). "
                "Check `switchback status`, and `ingest` in its client.toml.",
                link.cluster,
                link.dialer.problem or "no answer",
            )

    def review_losses(self, recorder: Recorder) -> None:
        spool = self._link.spool
        for metric in recorder.non_numbers.copy():
            self._tell(
                f"was given a value for {metric[:160]!r} that is not a number. Such values count as invalid."
            )
        if recorder.overflowed:
            self._tell("dropped measurements, because they came faster than its thread could spool them.")
        if recorder.used_after_close:
            self._tell("dropped measurements that were recorded after it had closed.")
        if spool.dropped:
            self._tell("dropped measurements from its spool, which was full or damaged. stats() counts them.")
        if spool.late:
            self._tell("delivered measurements after their block was sealed. stats() counts them as late.")

    def _tell(self, news: str) -> None:
        if news not in self._told:
            self._told.add(news)
            _log.warning("A node of %s %s", self._link.cluster, news)

    def _review_names(self, asked: Iterable[str], granted: list[str]) -> None:
        if len(self._known) >= MAX_NAMES:
            return
        self._known.update(granted)
        for name in sorted(set(asked) - self._known):
            self._known.add(name)
            _log.warning(
                "The cluster %r is in no running or waiting experiment named %r, so requests get control. "
                "It is in %s. If that experiment has ended, this is as it should be. Otherwise compare the "
                "names in the app with those in the experiment file.",
                self._link.cluster,
                name[:160],
                ", ".join(granted) or "none at all",
            )
