"""One Valkey or Redis server as a target, driven through CONFIG SET.

A reading takes the server's run id and its count of CONFIG SET calls, and then the settings. To change a
setting and undo that takes two calls. So if two readings have the same settings, and at most one call came
between them, nothing changed, however briefly. That order makes a transaction needless, and Redis 7.0 refuses
one while it is out of memory.
"""

import contextlib
import ipaddress
import os
import re
import threading
import time
from collections.abc import Callable, Collection, Iterator
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import urlsplit

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from switchback.agent.targets.target import Change, Reading, TargetDownError, TargetError, Usage
from switchback.agent.targets.valkey import eviction
from switchback.agent.targets.valkey.address import Address, unreadable
from switchback.agent.targets.valkey.keys import Keys
from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.node.stamper import Settings
from switchback.wire.addresses import address_of

_EVICTION = ("maxmemory-policy", "maxmemory", "maxmemory-samples", "lfu-log-factor", "lfu-decay-time")
DEFAULT_PARAMETERS = {"policy": "maxmemory-policy", **{name: name for name in _EVICTION}}
"""An experiment's author can reach only the parameters that the cache's operator has listed."""
OLDEST_MAJOR = 7
"""Older servers do not count CONFIG SET apart from CONFIG GET."""
REDIAL_S = 1.0
"""An open connection stays with its server when a name, a Service or a balancer moves to another."""
_NEEDS = (
    f"The agent needs Valkey, or Redis {OLDEST_MAJOR} or later, and the right to run INFO, CONFIG GET and "
    "CONFIG SET. Where a host forbids CONFIG, use --apply and --read."
)
_SECTIONS = "server", "memory", "stats", "replication", "persistence", "cluster", "keyspace", "commandstats"
_READS_WHEN_DOWN = "cluster-allow-reads-when-down"
_UNITS = {"b": 1, "k": 10**3, "m": 10**6, "g": 10**9, "kb": 1 << 10, "mb": 1 << 20, "gb": 1 << 30}


def client_of(url: str, password: str | None, timeout_s: float) -> redis.Redis:
    """It connects at its first call."""
    try:
        client = redis.Redis.from_url(
            re.sub(r"\Avalkey", "redis", url),
            password=password,
            socket_timeout=timeout_s,
            socket_connect_timeout=timeout_s,
            retry=Retry(NoBackoff(), 0),
            decode_responses=True,
            protocol=2,
        )
        pool = client.connection_pool
        pool.connection_kwargs["db"] = 0  # Settings are of the whole server, so no SELECT is needed.
        pool.connection_class(**pool.connection_kwargs)  # Checks the URL's options, without connecting.
    except (ValueError, TypeError, redis.RedisError) as error:
        raise InputError(
            "The cache's address is not a URL that can be used. Write valkey://HOST:PORT, "
            "valkeys://HOST:PORT for TLS, or unix:///PATH. redis:// and rediss:// work too. "
            "Options after `?` are those of redis-py, such as ssl_ca_certs=FILE."
        ) from error
    return client


def url_at(url: str, address: str) -> str:
    """The same scheme, user and options, at another `host:port`."""
    parts = urlsplit(url)
    user, at, _ = parts.netloc.rpartition("@")
    return parts._replace(netloc=user + at + address).geturl()


class _ConfigFile(NamedTuple):
    """As of a reading."""

    path: str = ""
    changed_ns: int | None = None
    """None if the agent cannot see the file."""
    rewrites: int = 0


class Valkey:
    def __init__(
        self,
        url: str,
        password: str | None,
        parameters: dict[str, str],
        timeout_s: float,
        may_move: bool = True,
    ) -> None:
        """`parameters` maps each setting's name to the server's parameter."""
        self._may_move, self._dialled_s = may_move, time.monotonic()
        self._parameters = parameters
        self._gets, self._resets = -1, 0
        self._last_reset = 0, 0
        self._revision, self._writes = 0, 0
        self._last: tuple[object, object] | None = None
        self._address = Address(dial := partial(client_of, url, password, timeout_s))
        self._client = dial()
        self._direct: dict[str, bool] = {}
        self._fell_silent = False
        self._file = _ConfigFile()

    @property
    def settings(self) -> Collection[str]:
        return self._parameters

    @property
    def place(self) -> str:
        """The port or socket, without the password."""
        options = self._client.connection_pool.connection_kwargs
        return str(options.get("path") or f"{options.get('host')}:{options.get('port', 6379)}")

    def read(self, interrupted: threading.Event | None = None) -> Reading:
        try:
            return self._read_at_address()
        except TargetError as error:
            error.fell_silent = self._fell_silent
            if isinstance(error, TargetDownError):
                error.may_have_saved = self._may_have_saved()
            raise

    def _may_have_saved(self) -> bool:
        """If its file cannot be seen, that goes for a deployment's server, and one that has saved before."""
        path, changed_ns, rewrites = self._file
        if changed_ns is None:
            return bool(path) and (rewrites > 0 or not self._may_move)
        return _changed_ns(path) not in (changed_ns, None)

    @contextlib.contextmanager
    def _calling(self) -> Iterator[None]:
        """It connects first, so that a timeout is one on an open connection."""
        pool = self._client.connection_pool
        pool.release(pool.get_connection())
        try:
            yield
        except redis.TimeoutError:
            self._fell_silent = True
            raise

    def _read_at_address(self) -> Reading:
        may_have_moved = self._may_move and bool(self._direct) and not any(self._direct.values())
        if may_have_moved and time.monotonic() - self._dialled_s >= REDIAL_S:
            self._client = self._address.follow(self._client)
            self._dialled_s, may_have_moved = time.monotonic(), False
        reading = self._read()._replace(may_have_moved=may_have_moved)
        self._address.check_those_left()
        return reading

    def _read(self) -> Reading:
        pipeline = self._client.pipeline(transaction=False)
        pipeline.info(*_SECTIONS)
        pipeline.config_get(*self._parameters.values(), _READS_WHEN_DOWN)
        changed_ns = _changed_ns(self._file.path)
        try:
            with self._calling():
                info, found = replies = pipeline.execute(raise_on_error=False)
        except redis.RedisError as error:
            raise unreadable(error) from error
        self._fell_silent = False
        if refusal := next((str(reply) for reply in replies if isinstance(reply, Exception)), None):
            raise TargetError(refusal if refusal.startswith("BUSY") else f"{refusal.rstrip('. ')}. {_NEEDS}")
        if unknown := sorted(set(self._parameters.values()) - found.keys()):
            raise TargetError(f"the server has no parameter {unknown[0]!r}. Check --setting.")
        self._address.note(info)
        rewrites = info.get("cmdstat_config|rewrite", {"calls": 0, "failed_calls": 0})
        saves, path = rewrites["calls"] - rewrites["failed_calls"], str(info["config_file"])
        self._file = _ConfigFile(path, changed_ns if path == self._file.path else _changed_ns(path), saves)
        resets = self._count_resets(info)
        memory = eviction.Memory.of(info, keys := Keys.of(info))
        shaped_by = tuple(name for name, each in self._parameters.items() if each.lower() in _EVICTION)
        sized_by = tuple(name for name, each in self._parameters.items() if each.lower() == eviction.LIMIT)
        return Reading(
            values={name: found[parameter] for name, parameter in self._parameters.items()},
            instance=info["run_id"],
            revision=self._count_revisions(((info["run_id"], resets), found), _writes_in(info)),
            uptime_us=(info["uptime_in_seconds"] + 1) * SECOND_US,
            saves=saves if path else None,
            is_atomic=True,
            usage=Usage(info["keyspace_hits"], info["keyspace_misses"], resets),
            contents=keys.as_contents(info, shaped_by)._replace(sized_by=sized_by),
            standby=info["role"] != "master",
            local=self._is_direct(info),
            stops_alone=bool(info.get("cluster_enabled")) and found.get(_READS_WHEN_DOWN) == "no",
            means=_means,
            destroys=partial(self._compare, eviction.loss, memory),
            costs=partial(self._compare, eviction.cost, memory),
        )

    def _compare(
        self,
        rule: Callable[[eviction.Memory, eviction.Memory], str],
        serving: eviction.Memory,
        control: Settings,
        values: Settings,
    ) -> str:
        def under(settings: Settings) -> eviction.Memory:
            return serving.under(
                {self._parameters[name]: _canonical(each) for name, each in settings.items()}
            )

        return rule(under(control), under({**control, **values}))

    def apply(self, change: Change, interrupted: threading.Event) -> None:
        """CONFIG SET is all or nothing, so there is nothing to interrupt."""
        if change.values and (values := change.without(self._third_values(change)).values):
            self._set(self._texts(values))
        if change.save:
            self._save()

    def _third_values(self, change: Change) -> list[str]:
        """The last reading may be from before an outage. A server that will not say still gets control."""
        if not change.replaces:
            return []
        try:
            with self._calling():
                found = self._client.config_get(*(self._parameters[name] for name in change.replaces))
        except redis.ResponseError:
            return []
        except redis.RedisError as error:
            raise TargetError(str(error)) from error
        values = {name: found[each] for name, each in self._parameters.items() if each in found}
        return [name for name, value in values.items() if not change.may_replace(name, value, _means)]

    def refusal(self, values: Settings) -> str:
        """CONFIG SET is all or nothing, and names the first value that it refuses. So end with a bad one."""
        texts = self._texts(values)
        last = next(name for name in ("hz", "timeout", "tcp-keepalive") if name not in texts)
        try:
            self._set(texts | {last: "a dry run"})
        except TargetError as error:
            return "" if f"'{last}'" in str(error) else str(error)
        raise AssertionError("the server took text as a number")

    def _texts(self, values: Settings) -> dict[str, str]:
        return {self._parameters[name]: _text(value) for name, value in values.items()}  # Each only once.

    def _set(self, texts: dict[str, str]) -> None:
        try:
            with self._calling():
                self._client.config_set(*chain.from_iterable(texts.items()))
        except redis.RedisError as error:
            raise TargetError(str(error)) from error

    def _save(self) -> None:
        try:
            with self._calling():
                self._client.config_rewrite()
        except redis.RedisError as error:
            advice = "Run CONFIG REWRITE while the cache is on control, or let the agent run it"
            raise TargetError(f"{str(error).rstrip('. ')}. {advice}.") from error

    def _count_revisions(self, seen: tuple[object, object], writes: int) -> int:
        """A second call may have come between INFO and CONFIG GET, so a single one is counted again."""
        last, calls = self._last, writes - self._writes
        is_one = calls == 1 and seen == last and self._count_writes() == writes
        self._revision += not (is_one or (calls == 0 and seen == last))
        has_uncounted_call = calls == 0 and last is not None and seen[0] == last[0] and seen != last
        self._last, self._writes = None if has_uncounted_call else seen, writes
        return self._revision

    def _count_writes(self) -> int:
        try:
            with self._calling():
                return _writes_in(self._client.info("commandstats"))
        except redis.RedisError as error:
            raise TargetError(str(error)) from error

    def _is_direct(self, info: dict[str, Any]) -> bool:
        """A proxy ends, or a firewall refuses, while the server goes on. Each instance is asked once."""
        if info["run_id"] not in self._direct:
            try:
                self._direct = {info["run_id"]: self._reaches_own_socket()}
            except (redis.RedisError, OSError) as error:
                raise TargetError(str(error)) from error
        return self._direct[info["run_id"]]

    def _reaches_own_socket(self) -> bool:
        """A tunnel can have the same address at its far end, but the server then sees another caller."""
        try:
            client = self._client.client_info()
        except redis.ResponseError:
            return False  # Its user need not have the right.
        if path := self._client.connection_pool.connection_kwargs.get("path"):
            return f"/{Path(path).name}:" in str(client["laddr"])
        near, far = self._own_ends()
        is_same = (address_of(*near), address_of(*far)) == (client["addr"], client["laddr"])
        return is_same and ipaddress.ip_address(far[0]).is_loopback

    def _own_ends(self) -> tuple[tuple[str, int], tuple[str, int]]:
        """The client keeps its socket private, but to list a busy machine's sockets takes seconds."""
        pool = self._client.connection_pool
        connection: Any = pool.get_connection()
        try:
            return connection._sock.getsockname()[:2], connection._sock.getpeername()[:2]
        finally:
            pool.release(connection)

    def _count_resets(self, info: dict[str, Any]) -> int:
        """CONFIG RESETSTAT zeroes every count, its own too. Without one, each reading adds a CONFIG GET."""
        gets, resetstat = (info.get(f"cmdstat_config|{name}", {}) for name in ("get", "resetstat"))
        gets, reset = gets.get("calls", 0), (resetstat.get("calls", 0), resetstat.get("usec", 0))
        self._resets += gets <= self._gets or reset != self._last_reset
        self._gets, self._last_reset = gets, reset
        return self._resets


def _changed_ns(path: str) -> int | None:
    try:
        return os.stat(path).st_mtime_ns
    except OSError:
        return None


def _writes_in(info: dict[str, Any]) -> int:
    return int(info.get("cmdstat_config|set", {}).get("calls", 0))


def _means(found: str, value: Any) -> bool:
    return found in (_text(value), _canonical(value))


def _text(value: Any) -> str:
    if isinstance(value, bool):
        return "yes" if value else "no"
    return str(int(value) if isinstance(value, float) and value.is_integer() else value)


def _canonical(value: Any) -> str:
    """The server gives choices in lower case, and sizes in bytes. Elsewhere, case can matter."""
    text = _text(value).lower()
    size = re.fullmatch(r"([0-9]{1,20})([kmg]?b|[kmg])", text)
    return str(int(size[1]) * _UNITS[size[2]]) if size else text
