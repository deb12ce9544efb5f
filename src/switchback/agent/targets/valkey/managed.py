"""A cache whose host forbids CONFIG. The user's command drives it, and INFO measures it.

A host's API says what it has been asked for, and takes a while to tell its servers. So a setting that INFO
shows is serving only once INFO agrees, whatever `--read` prints, and needs no `--read` at all. Nothing counts
the writes, so a change that is undone between two readings goes unseen, as with any command.
"""

import threading

import redis

from switchback.agent.targets.command import Command
from switchback.agent.targets.target import Change, Reading, TargetError, among
from switchback.agent.targets.valkey import eviction
from switchback.agent.targets.valkey.address import unreadable
from switchback.agent.targets.valkey.server import DEFAULT_PARAMETERS, OLDEST_MAJOR, Valkey, means
from switchback.node.stamper import Settings

IN_INFO = {
    name: each for name, each in DEFAULT_PARAMETERS.items() if each in (eviction.POLICY, eviction.LIMIT)
}
"""The settings that INFO shows, each with its parameter."""
_NEEDS = f"The agent needs the INFO of one server of Valkey, or of Redis {OLDEST_MAJOR} or later."


class ManagedValkey:
    def __init__(self, command: Command, can_read: bool, url: str, password: str | None, timeout_s: float):
        self.settings = command.settings
        self._command, self._can_read = command, can_read
        self._server = _Info(url, password, among(self.settings, IN_INFO), timeout_s)

    @property
    def place(self) -> str:
        return self._server.place

    def read(self, interrupted: threading.Event | None = None) -> Reading:
        if not self._can_read:
            return self._server.read()
        told, seen = self._command.read(interrupted), self._server.read()
        behind = [name for name, value in seen.values.items() if not means(value, told.values[name])]
        return seen._replace(
            values=told.values | seen.values,
            converging=told.converging or bool(behind),
            waits_for="; ".join(f"INFO still has {name} as {seen.values[name]}" for name in behind),
            revision=told.instance,
            tells=told.tells,
            means=lambda found, value: found == value or (isinstance(found, str) and means(found, value)),
        )

    def apply(self, change: Change, interrupted: threading.Event) -> None:
        self._command.apply(change, interrupted)

    def refusal(self, values: Settings) -> str | None:
        return None


class _Info(Valkey):
    """It follows its address as any server does, since a host moves that at a failover."""

    def _read(self) -> Reading:
        try:
            with self._calling():
                info = self._client.info("server", "memory", "stats", "replication", "persistence")
        except redis.ResponseError as error:
            raise TargetError(f"{str(error).rstrip('. ')}. {_NEEDS}") from error
        except redis.RedisError as error:
            raise unreadable(error) from error
        self._fell_silent = False
        try:
            values = {name: str(info[each.replace("-", "_")]) for name, each in self._parameters.items()}
            reading = self._reading_of(info, values)
        except KeyError as error:
            raise TargetError(f"its INFO has no {error}. {_NEEDS}") from error
        self._address.note(info)
        return reading._replace(local=self._is_direct(info))
