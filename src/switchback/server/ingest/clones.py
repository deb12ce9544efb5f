"""Streams that may have a second process, which is cut off and still serves under its grant. No I/O.

A process that dies hangs up, and one that calls again does so from the same place. If a connection has only
fallen silent, and its stream is then continued or closed from another place, the machine may have been
cloned. Nothing that the first process records can be counted any more, so seals name it and do not wait.

Nobody knows how a connection ended that was lost with its door or its owner, so that counts as silence.
"""

from collections.abc import Iterator

from switchback.ledger.records import CloneCutOff
from switchback.ledger.state import State
from switchback.server.ingest.senders import Sender
from switchback.wire.messages import Hello


class Clones:
    """The door's word on a connection may come before or after the next connection of its stream."""

    def __init__(self) -> None:
        self._silent: dict[str, Sender] = {}
        """By stream, if no connection has come since."""
        self._found: list[Sender] = []
        self._seen: set[str] = set()
        self._first_calls: list[Hello] = []
        """Of streams whose last connection, if they had one, was to an earlier owner."""

    def displaced(self, sender: Sender, by: Sender) -> None:
        sender.successor_place = by.hello.place
        if sender.fell_silent:
            self.fell_silent(sender)

    def called(self, sender: Sender) -> None:
        if last := self._silent.pop(sender.hello.stream, None):
            self.displaced(last, sender)
        if sender.hello.place and sender.hello.stream not in self._seen:
            self._seen.add(sender.hello.stream)
            self._first_calls.append(sender.hello)

    def fell_silent(self, sender: Sender) -> None:
        """Its door ended the connection, and the node had not."""
        sender.fell_silent, place = True, sender.hello.place
        if place and sender.successor_place is None:
            self._silent[sender.hello.stream] = sender
        elif place and sender.successor_place not in ("", place):
            self._found.append(sender)

    @property
    def has_news(self) -> bool:
        return bool(self._found or self._first_calls)

    def records(self, state: State, lease_us: int) -> Iterator[CloneCutOff]:
        found, self._found = self._found, []
        for sender in found:
            if entry := state.roster.streams.get(sender.hello.stream):
                from_us, left_us = sender.unreported_us or (entry.watermark_us, state.at_us)
                yield CloneCutOff(sender.hello.stream, sender.hello.place, from_us, left_us + lease_us)
        first_calls, self._first_calls = self._first_calls, []
        for hello in first_calls:
            entry = state.roster.streams.get(hello.stream)
            if entry and entry.ended_us is None and entry.place not in ("", hello.place):
                yield CloneCutOff(hello.stream, entry.place, entry.watermark_us, state.at_us + lease_us)

    def forget_ended(self, state: State) -> None:
        self._silent = {key: sender for key, sender in self._silent.items() if state.roster.active(key)}
        self._seen.intersection_update(state.roster.streams)
