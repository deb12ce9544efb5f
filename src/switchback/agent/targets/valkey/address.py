"""An address that may come to lead to another server, while open connections stay with the one before."""

import contextlib
from collections.abc import Callable
from typing import Any

import redis

from switchback.agent.targets.target import TargetDownError, TargetError

Info = dict[str, Any]
_STILL_SERVES = (
    "its address has moved, and the server before still serves clients. Have them connect again, or stop it"
)
_SILENT = (
    "its address has moved, and the server before does not answer, so it may still serve clients. If it is "
    "gone, stop the agent, `--retire` its name, and start it again"
)
_SECTIONS = "server", "stats", "replication", "persistence"


class _Left:
    """A server that only one open connection still leads to. So a timeout must not close that."""

    def __init__(self, client: redis.Redis, info: Info) -> None:
        self.client, self.work = client, _work(info)
        self._connection: Any = client.connection_pool.get_connection()
        self._is_asked = self._is_lost = False

    def info(self) -> Info | None:
        """None while it is silent, and empty once it has closed the connection."""
        connection, was_asked = self._connection, self._is_asked
        if self._is_lost:
            return None
        try:
            if not was_asked:
                connection.send_command("INFO", *_SECTIONS)
            self._is_asked = not connection.can_read(0 if was_asked else connection.socket_timeout)
            if self._is_asked:
                return None
            info: Info = self.client.parse_response(connection, "INFO")  # type: ignore[no-untyped-call]
        except redis.ResponseError:  # Such as BUSY.
            return None
        except redis.RedisError as error:
            self._is_lost = not isinstance(error.__context__, ConnectionError | None)
            return None if self._is_lost else {}
        return self.info() if was_asked else info  # A late answer may be old.


class Address:
    def __init__(self, dial: Callable[[], redis.Redis]) -> None:
        self._dial = dial
        self._info: Info = {}
        self._left: dict[str, _Left] = {}
        """By run id."""

    def note(self, info: Info) -> None:
        """From the latest reading."""
        self._info = info

    def follow(self, old: redis.Redis) -> redis.Redis:
        """A client of the server that it now leads to. After an error, `old` can still set control."""
        new = self._dial()
        try:
            info = _info(new)
        except redis.RedisError as error:
            new.close()
            if not isinstance(error, redis.TimeoutError) and self._has_turned_callers_away(old):
                return old
            raise unreadable(error) from error
        if returned := self._left.pop(info["run_id"], None):
            returned.client.close()
        if info["run_id"] == self._info["run_id"]:
            old.close()
        else:
            with contextlib.suppress(redis.RedisError):  # Its connection has ended.
                self._left[self._info["run_id"]] = _Left(old, self._info)
        self._info = info
        return new

    def check_those_left(self) -> None:
        """Raise if one may have served since the last call. One that closes its connection is forgotten."""
        problem = ""
        for run_id, left in list(self._left.items()):
            if (info := left.info()) is None:
                problem = _SILENT
            elif info.get("run_id") != run_id:  # A client whose connection has ended dials the address again.
                self._left.pop(run_id).client.close()
            elif left.work != _work(info):
                left.work, problem = _work(info), _STILL_SERVES
        if problem:
            raise TargetError(problem)

    def _has_turned_callers_away(self, client: redis.Redis) -> bool:
        """Then it is at its limit of clients, and the address still leads to it."""
        try:
            return bool(_info(client)["rejected_connections"] > self._info["rejected_connections"])
        except redis.RedisError:
            return False


def unreadable(error: redis.RedisError) -> TargetError:
    down = isinstance(error.__context__, ConnectionRefusedError | FileNotFoundError)
    return (TargetDownError if down else TargetError)(str(error))


def _info(client: redis.Redis) -> Info:
    return client.info(*_SECTIONS)


def _work(info: Info) -> tuple[int, int]:
    """Its lookups, and its writes unless those are only its primary's."""
    writes = info["rdb_changes_since_last_save"] if info["role"] == "master" else 0
    return info["keyspace_hits"] + info["keyspace_misses"], writes
