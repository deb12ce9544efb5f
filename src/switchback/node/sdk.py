"""`connect` and the `Node` that it returns, which follows its process through forks."""

import _thread
import asyncio
import contextlib
import inspect
import logging
import os
import signal
import time
from collections.abc import Callable, Coroutine, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import Any, Literal, cast

import msgspec

from switchback.clock import SECOND_US, Clock, Interval, SystemClock
from switchback.config import ClientConfig, load_config, token_reader
from switchback.errors import InputError
from switchback.node import letting_go, unpatched
from switchback.node._request import StampSetBase
from switchback.node.child import Child
from switchback.node.exit_status import is_death, is_unwinding
from switchback.node.exits import EXIT_TIMEOUT_S
from switchback.node.parent import Children
from switchback.node.parent_watch import LOOK_S, ParentWatch
from switchback.node.pending_children import Tie, untie
from switchback.node.process import is_bound_to_exec, is_forked_worker, process
from switchback.node.request import RequestSource, StampSet
from switchback.node.running import NodeOptions, Running, RunningStream
from switchback.node.runtime import OnFlip
from switchback.node.serving import START_US
from switchback.node.spool.orphans import spool_root
from switchback.node.spool.recorder import RowSink
from switchback.node.spool.spool import DEFAULT_SPOOL_BYTES, MIN_SPOOL_BYTES
from switchback.node.stamper import Choice
from switchback.node.stream import Stats
from switchback.timing import OVERDUE_US
from switchback.wire.labels import check_labels
from switchback.wire.limits import check_cluster_name, check_label

STUCK_LOOP_S = 2.0
RETRY_START_US = SECOND_US
FIRST_GRANT_WAIT_S = OVERDUE_US / SECOND_US
WELCOME_WAIT_S = 1.0
RELAY_VARIABLE = "SWITCHBACK_RELAY"

_log = logging.getLogger("switchback")


def connect(
    cluster: str,
    *,
    config: ClientConfig | str | os.PathLike[str] | None = None,
    name: str | None = None,
    role: Literal["app", "cache"] = "app",
    spool_dir: str | os.PathLike[str] | None = None,
    spool_bytes: int = DEFAULT_SPOOL_BYTES,
    metric_types: Mapping[str, str] | None = None,
    labels: Mapping[str, str | int] | None = None,
    on_flip: OnFlip | None = None,
    shared: bool = True,
    clock: Clock | None = None,
) -> "Node":
    """Start a node of `cluster`. It needs no server to be up. See docs/sdk.md."""
    check_cluster_name(cluster)
    if name is not None:
        check_label("A node's name", name)
    if role not in ("app", "cache"):
        raise InputError(f"The role {role!r} is unknown. Use 'app' or 'cache'.")
    if not isinstance(spool_bytes, int) or spool_bytes < MIN_SPOOL_BYTES:
        raise InputError(f"spool_bytes must be a whole number, at least {MIN_SPOOL_BYTES}.")
    for what, value, kinds, wanted in (
        ("config", config, (ClientConfig, str, os.PathLike), "a path or a ClientConfig"),
        ("spool_dir", spool_dir, (str, os.PathLike), "a path"),
        ("metric_types", metric_types, Mapping, "a mapping"),
        ("labels", labels, Mapping, "a mapping"),
    ):
        if value is not None and not isinstance(value, kinds):
            raise InputError(f"{what} must be {wanted}.")
    metric_types = metric_types or {}
    for metric, kind in metric_types.items():
        if kind not in ("float32", "float64"):
            raise InputError(f"The type {kind!r} of {metric!r} is unknown. Use 'float32' or 'float64'.")
    check_labels(labels := dict(labels or {}))
    if on_flip is not None and (not callable(on_flip) or inspect.iscoroutinefunction(on_flip)):
        raise InputError("on_flip must be a plain function, not async. It runs on a thread of its own.")
    if on_flip is not None and shared is not False:
        raise InputError(
            "on_flip may change only its own process, since nothing calls it once that has ended. If that is "
            "all it does, pass shared=False. For a setting that outlives the process, such as a server's or "
            "a file's, run `switchback agent` instead: see docs/agent.md."
        )
    read_token = relay = None
    if role == "app" and not clock and (folder := os.environ.get(RELAY_VARIABLE)):
        # The middleware also takes stamps that are signed with a node's token, so that must be a secret.
        config = ClientConfig(ingest=(), api=(), authority="", node_token=os.urandom(16).hex())
        relay = Path(folder).absolute()
    elif not isinstance(config, ClientConfig):
        read_token, config = token_reader(config), load_config(config)
    if not (config.ingest or relay) or not config.node_token:
        raise InputError("A node needs `ingest` and `node_token` in its client configuration.")
    float32 = tuple(metric for metric, kind in metric_types.items() if kind == "float32")
    clock = clock or SystemClock()
    first = not process.has_runtime
    options = NodeOptions(
        cluster, config, name, role, spool_root(spool_dir), spool_bytes, float32, on_flip, clock, read_token
    )
    node = Node(options._replace(relay=relay), labels)
    node._relieve_witnesses()
    # A forked worker may serve only a few requests, and has no parent's node to ask.
    if first and isinstance(running := node._running, RunningStream) and is_forked_worker():
        node._run(lambda _: running.stream.wait_first_answer(FIRST_GRANT_WAIT_S), FIRST_GRANT_WAIT_S)
    return node


class Node(RequestSource):
    """Safe to share between threads, tasks and forked children. Timeouts are in seconds."""

    def __init__(self, options: NodeOptions, labels: Mapping[str, str | int] | None = None) -> None:
        super().__init__(options.clock, is_cache=options.role == "cache")
        self._labels = (tuple(labels), *labels.values()) if labels else ()
        self._options = options
        self._running: Running | None = None
        self._expects_welcome = True
        """Whether its next client of a relay may wait for its table, so that no request runs control."""
        self._child: Child | None = None
        """In a forked child, its way to the stream of its parent."""
        self._pending_controls: Mapping[str, Choice] = {}
        """For the settings that this process had before its stream began, as a forked child has."""
        self._parent_watch: ParentWatch | None = None
        self._ties: list[Tie] = []
        self._vouched_until_us: int | None = None
        """Set in a child that has no stream yet, and whose parent answers for its settings: a cache's
        child, or one that was born on treatment."""
        self._awaits_series = False
        """Set in a child that has no stream yet, and follows only once its family needs that."""
        self._death_told_pid = 0
        self._is_witness = False
        self._successor: Node | None = None
        """It stores what is recorded after the process's exit has closed this node. It hands out no arm."""
        letting_go.holders.add(self)
        self._here()

    @property
    def _cluster_key(self) -> tuple[str, str]:
        return self.config.authority, self.cluster

    @property
    def _serves_to_the_end(self) -> bool:
        return self._options.role == "cache"

    def _let_go(self, deadline_s: float) -> None:
        self._options, self._awaits_series = self._options._replace(on_flip=None), False

    def is_known_idle(self) -> bool:
        """Its middleware would see a request, or its workers or another node of this process serve."""
        neighbours = (each._running for each in self._neighbours())
        has_stand_in = self.family.has_serving_child or any(
            each and each.reporter.has_begun for each in neighbours
        )
        return self.has_middleware or bool(has_stand_in)

    def _new_running(self) -> Running:
        if not self._options.relay:
            return RunningStream(self._options, self, self._vouched_until_us)
        from switchback.node.relayed.client import RelayClient

        client = RelayClient(self._options, self)
        if self._expects_welcome:
            self._expects_welcome = False
            client.connection.wait_for_welcome(WELCOME_WAIT_S)
        return client

    def _here(self, *, is_unused: bool = False) -> Running:
        """This process's stream. A forked child starts its own only when it needs one."""
        process.notice_fork()
        if not (self._running and self._running.runtime):
            with process.lock:
                if not self._running:
                    self._running = self._new_running()
                    self._vouched_until_us, self._awaits_series = None, False
                    if self._parent_watch:
                        self._parent_watch.close()
                    if is_unused:
                        self._running.reporter.note_unused()
                    elif self.family.is_fork:
                        self.family.has_serving_child = True
                    self._running.inherit(self._pending_controls)
                    self._running.reporter.ties = self._ties
                    if self._child:
                        self._child.note_own_stream()
                    self._follow(self._first_pin)
                    process.nodes.add(self)
                    process.reopeners.pop(self._cluster_key, None)
                if not self._running.runtime:
                    self._running.start()
        return self._running

    def _expect_children(self) -> None:
        if self._running and self._running.runtime:
            self._running.reporter.expect_children(in_callback=self._running.is_in_callback)

    def _disown(self) -> None:
        running, child = self._running, self._child
        process.inherited += running, child
        stream = running.stream if isinstance(running, RunningStream) else None
        shared = stream.children if stream and isinstance(stream.children, Children) else child
        if running:
            running.disown(self._row_sink)
            self._pending_controls = running.pending_controls()
            self._expects_welcome = running.reporter.informed and not self._options.on_flip
        if child:
            child.disown(self._row_sink)
        self._running = self._child = None
        self.open_requests.take()  # The parent reports these.
        if shared:
            self._child = Child(shared.slots, shared.board, self, self._options.clock, self._own_recorder)
            process.nodes.add(self)
        self._follow(self._first_pin)
        if running and self._options.on_flip:
            self._parent_watch = running.reporter.parent_watch
            if self._parent_watch:
                self._parent_watch.disown()
            # A child that the callback forks does not follow, or else its own callback would fork another.
            must_follow = (
                self._serves_to_the_end or self._pending_controls or (running.open and self.family.has_series)
            )
            if must_follow and not running.is_in_callback:
                self._vouched_until_us = self._options.clock.monotonic_us()
            else:
                self._awaits_series = running.open and not running.is_in_callback
                untie(self._ties)
            self._ties += running.reporter.pending_children.disown()
        if self._vouched_until_us or self._awaits_series:
            process.nodes.add(self)
            if not is_bound_to_exec():
                self._start_follower()

    def _start_follower(self) -> None:
        """It takes none of the app's signals while it waits. With no thread, the first use starts one."""
        is_green, mask = (
            unpatched.is_green(),
            signal.pthread_sigmask(signal.SIG_BLOCK, unpatched.SENT_SIGNALS),
        )

        def follow() -> None:
            if self._await_need(time.sleep if is_green else unpatched.sleep):
                if not is_green:  # The callback's thread, and the programs that it runs, get the app's mask.
                    signal.pthread_sigmask(signal.SIG_SETMASK, mask)
                self._follow_by_itself()
            # gevent has patched since the fork, so the callback's greenlet runs only while this thread does.
            while not is_green and unpatched.is_green() and self._running and self in process.nodes:
                time.sleep(LOOK_S)

        with contextlib.suppress(RuntimeError):
            _thread.start_new_thread(follow, ())  # `Thread.start` would wait for it.
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    def _await_need(self, sleep: Callable[[float], None]) -> bool:
        """Until its parent no longer answers for it. False if it has closed, or is ending."""
        while True:
            sleep(LOOK_S)
            now_us = self._options.clock.monotonic_us()
            with process.lock:
                if process.is_ending or not (self._vouched_until_us or self._awaits_series):
                    return bool(self._running) and not process.is_ending
                if self._awaits_series:
                    if self.family.needs_followers:
                        return True
                elif self._parent_watch and self._parent_watch.is_unchanged():
                    self._vouched_until_us = now_us
                else:
                    return True

    def _follow_by_itself(self) -> None:
        """Until it has a thread and a grant."""
        due_us = self._options.clock.monotonic_us() + START_US
        while True:
            with process.lock:
                is_wanted = (
                    self._vouched_until_us or self._awaits_series or (self._running and self._running.open)
                )
                if process.is_ending or not is_wanted:
                    return
                running = self._here(is_unused=not self._serves_to_the_end)
            if running.runtime and running.reporter.informed:
                return
            if (now_us := self._options.clock.monotonic_us()) > due_us:
                self.family.unheard_us = now_us
            time.sleep(LOOK_S)

    def _start_afresh(self) -> None:
        if self._running and not self._running.open:
            self._running.recorder.new_sink = self._row_sink
            self._pending_controls = self._running.pending_controls()
            self._running = None
            self._follow(self._first_pin)

    def note_asked(self, experiments: Iterable[str]) -> None:
        for name in experiments:
            if child := self._child:
                child.board.note_asked(name)
            if running := self._running:
                running.note_asked(name)

    def _own_recorder(self) -> RowSink:
        return self._here().recorder

    def _row_sink(self) -> RowSink:
        return self._child or self._own_recorder()

    def _successor_sink(self) -> RowSink:
        process.notice_fork()
        with process.lock:
            self._successor = self._successor or Node(self._options.serving_nobody())
            self._successor._death_told_pid = self._death_told_pid
        return self._successor._row_sink()

    def _follow(self, repin: Callable[[], tuple[int, StampSetBase]], /) -> None:
        child = self._child
        repin = partial(self._child_pin, child) if child and not child.left else repin
        super()._follow(partial(self._labelled_pin, repin) if self._labels else repin)

    def _labelled_pin(self, repin: Callable[[], tuple[int, StampSetBase]]) -> tuple[int, StampSetBase]:
        until_ns, pin = repin()
        return until_ns, cast(StampSet, pin).labelled(self._labels)

    def _child_pin(self, child: Child) -> tuple[int, StampSetBase]:
        if self._running and self._running.reporter.informed:
            child.left = True
        self.family.has_serving_child = True
        if answer := child.repin():
            return answer
        self._follow(self._first_pin)
        return self._first_pin()

    def _first_pin(self) -> tuple[int, StampSetBase]:
        """For requests that begin before the stream has learned anything."""
        running = self._running
        if running and running.runtime:
            return running.reporter.repin()
        retry_us = self._options.clock.monotonic_us() + RETRY_START_US
        return retry_us * 1000, self._here().reporter.repin()[1]

    @property
    def cluster(self) -> str:
        return self._options.cluster

    @property
    def config(self) -> ClientConfig:
        return self._options.config

    def now(self) -> Interval | None:
        """Bounds on fleet time, in microseconds since 1970 UTC. None until a server has been reached."""
        return self._here().reporter.now()

    def stats(self) -> Stats:
        running = self._here()
        stats = running.reporter.stats()
        others = [self._child.counts() if self._child else (0, 0, 0, 0)]
        if after := self._successor and self._successor.stats():
            others.append((after.recorded, after.acknowledged, after.late, after.dropped))
        recorded, acknowledged, late, dropped = map(sum, zip(*others, strict=True))
        return msgspec.structs.replace(
            stats,
            recorded=stats.recorded + recorded,
            acknowledged=stats.acknowledged + acknowledged,
            late=stats.late + late,
            dropped=stats.dropped + dropped,
            problem=stats.problem if running.runtime else running.problem,
        )

    def wait_ready(self, timeout: float | None = 10) -> bool:
        """True once the node has fleet time and a grant, and has applied its arms."""
        return self._run(lambda running: running.reporter.wait_ready(timeout), timeout)

    def flush(self, timeout: float | None = 30) -> bool:
        """True once everything recorded so far is acknowledged.

        False on timeout, and for good once any measurement has been late or dropped: see `stats`.
        """
        return self._run(partial(self._flush, timeout), timeout)

    def close(self, timeout: float | None = 10) -> bool:
        """Put `on_flip` on control, send the rest and leave the roster. False if some stays in the spool."""
        if not self._begin_closing():
            return self._sent_all()
        return self._run(lambda _: self._close_stream(timeout), timeout)

    async def wait_ready_async(self, timeout: float | None = 10) -> bool:
        return await self._run_async(lambda running: running.reporter.wait_ready(timeout))

    async def flush_async(self, timeout: float | None = 30) -> bool:
        return await self._run_async(partial(self._flush, timeout))

    async def close_async(self, timeout: float | None = 10) -> bool:
        if not self._begin_closing():
            return self._sent_all()
        return await asyncio.shield(self._run_async(lambda _: self._close_stream(timeout)))

    async def close_as_at_exit_async(self) -> bool:
        """What the end of the process does to each node, for a program that stands in for many processes."""
        return await asyncio.shield(
            self._run_async(lambda _: self._close_stream(EXIT_TIMEOUT_S, at_exit=True))
        )

    async def vanish_async(self) -> None:
        """Stop as a power cut would, with no last batch and no goodbye. For rehearsing failures."""
        await self._run_async(lambda running: running.vanish())
        process.nodes.discard(self)

    async def _flush(self, timeout_s: float | None, running: Running) -> bool:
        if self._successor:  # This node's own stream is over, so it has nothing to wait for.
            return await self._successor.flush_async(timeout_s) and await running.reporter.flush(0)
        if not (child := self._child):
            return await running.reporter.flush(timeout_s)
        flushed = await asyncio.gather(running.reporter.flush(timeout_s), child.flush(timeout_s))
        return all(flushed) and not any(child.counts()[2:])

    def _run(self, work: Callable[[Running], Coroutine[Any, Any, bool]], timeout_s: float | None) -> bool:
        """The loop keeps the time, unless it is stuck on a disk, or behind a thread in a signal handler."""
        running = self._here()
        process.resume()
        limit_s = None if timeout_s is None else timeout_s + STUCK_LOOP_S
        try:
            return running.runtime is not None and running.runtime.run(work(running), limit_s)
        except TimeoutError:
            return False

    async def _run_async(self, work: Callable[[Running], Coroutine[Any, Any, bool]]) -> bool:
        running = self._here()
        return running.runtime is not None and await running.runtime.run_async(work(running))

    def _begin_closing(self) -> bool:
        """False if nothing is open. A child that has not used the node needs a stream only to leave
        treatment. A cache's child, or the callback's, says by closing that it serves nobody."""
        process.notice_fork()
        if self._vouched_until_us and self._pending_controls and not self._serves_to_the_end:
            self._here(is_unused=True)
        elif not self._running:
            with process.lock:
                self._vouched_until_us, self._awaits_series = None, False
                untie(self._ties)
        is_open = self in process.nodes and bool(self._running or (self._child and self._child.is_used))
        if is_open and is_unwinding():
            self._leave_witness()
        return is_open

    def _leave_witness(self) -> None:
        """A process that fails may end cleanly, or linger until it is killed. A stream stays to see which."""
        with process.lock:
            is_used = not self._running or (self._running.open and not self._running.reporter.is_unused)
            if is_used and not (self._neighbours() or process.is_ending or is_death()):
                Node(self._options.serving_nobody())._is_witness = True

    def _relieve_witnesses(self) -> None:
        """This node's stream will show how the process ends."""
        for each in self._neighbours():
            if each._is_witness and (running := each._running) and running.runtime:
                running.reporter.note_unused()
                asyncio.run_coroutine_threadsafe(each._close_stream(EXIT_TIMEOUT_S), running.runtime.loop)

    def _neighbours(self) -> list["Node"]:
        """This process's other open nodes of its cluster."""
        others = (each for each in list(process.nodes) if isinstance(each, Node) and each is not self)
        return [each for each in others if each._is_open and each._cluster_key == self._cluster_key]

    def _sent_all(self) -> bool:
        return not self._running or self._running.has_sent_all

    def _note_exec(self, *, is_due: bool) -> None:
        if self._child:
            self._child.note_exec(is_due=is_due)
        if self._running:
            self._running.note_exec(is_due=is_due)

    def _start_for_exit(self) -> None:
        dies_unseen = self._child and self._child.is_used and self._child.is_orphan and is_death()
        running = (self._running or dies_unseen) and self._here()
        if running and not running.runtime:
            process.nodes.discard(self)
            unsent = running.reporter.stats().recorded
            _log.warning("The process ends with %d measurements unsent (%s).", unsent, running.problem)

    def _answer_for_death(self, running: Running) -> None:
        """A process that is not dying yet may be, as when it closes on its way out of a crash."""
        if is_death():
            if self._death_told_pid != os.getpid():
                self._death_told_pid = os.getpid()
                running.reporter.note_crash()
        elif not self._neighbours():
            process.reopeners[self._cluster_key] = partial(Node, self._options.serving_nobody())

    @property
    def _is_open(self) -> bool:
        running = self._running
        return bool(running and running.open and not (self._is_witness and running.reporter.is_unused))

    async def _close_stream(self, timeout_s: float | None, *, at_exit: bool = False) -> bool:
        running, child = self._running, self._child
        if not (running and running.runtime):
            return False
        if running.open and not running.reporter.is_unused:
            self._answer_for_death(running)
        if process.is_ending:
            running.recorder.successor = self._successor_sink
        is_unanswered = self._is_witness and not running.reporter.informed  # It has been calling all along.
        if is_unanswered and timeout_s and isinstance(running, RunningStream):
            called_us = self._options.clock.monotonic_us() - running.stream.spool.origin.born_us
            timeout_s = max(0, timeout_s - called_us / SECOND_US)
        closing = [running.close(timeout_s, at_exit=at_exit)]
        if child:
            child.left = True
            closing += [] if at_exit else [child.flush(timeout_s)]
        finished = all(await asyncio.gather(*closing))
        running.reporter.once_closed(partial(process.nodes.discard, self))
        return finished

    def __enter__(self) -> "Node":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
