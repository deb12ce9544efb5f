"""An event loop on virtual time, whose processes can be paused and killed.

The loop jumps to the next timer where a real one would wait. Every callback belongs to the process in whose
context it was scheduled. A paused process's callbacks are held back, and a killed one's never run: no
`finally` block tidies up after it, as none would after SIGKILL. Code takes no time, unless its process is
charged for it. Its later callbacks then wait their turn.
"""

import asyncio
import contextvars
import functools
import heapq
import itertools
from collections import Counter, deque
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from switchback.clock import SECOND_US

T = TypeVar("T")

_PROCESS: contextvars.ContextVar["Process"] = contextvars.ContextVar("process")


class _Task(asyncio.Task[T]):
    """asyncio keeps tasks in sets. With hashes from their addresses, it would cancel them in any order."""

    def __init__(self, number: int, work: Any, **options: Any) -> None:
        self._number = number
        super().__init__(work, **options)

    def __hash__(self) -> int:
        return self._number


MOST_TURNS_AT_ONCE = 20_000


class LivelockError(RuntimeError):
    """Tasks keep each other busy, so virtual time would never move on."""


class VirtualLoop(asyncio.BaseEventLoop):
    _ready: deque[asyncio.Handle]

    def __init__(self) -> None:
        super().__init__()
        self.set_debug(False)
        self.errors: list[BaseException] = []
        """Raised by a callback, or by a task that nobody waits for."""
        self.processes: list[Process] = []
        self.cores = 2
        """Of each machine."""
        self.busy: Counter[str] = Counter()
        """How many processes are, by machine."""
        self._now_s = 0.0
        self._timers: list[tuple[float, int, asyncio.TimerHandle]] = []
        self._turns = 0.0, 0
        self._order = itertools.count()
        self.set_task_factory(
            lambda loop, work, **options: _Task(next(self._order), work, loop=loop, **options)
        )

    def _count_turn(self) -> None:
        at_s, turns = self._turns
        self._turns = self._now_s, (turns + 1) * (at_s == self._now_s)
        if self._turns[1] == MOST_TURNS_AT_ONCE:
            raise LivelockError(f"time has stood still at {at_s:.6f} s")

    def time(self) -> float:
        return self._now_s

    def call_at(  # type: ignore[override]
        self, when: float, callback: Callable[..., object], *args: Any, context: Any = None
    ) -> asyncio.TimerHandle:
        timer = asyncio.TimerHandle(when, callback, args, self, context)
        heapq.heappush(self._timers, (when, next(self._order), timer))
        return timer

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        self.errors.append(context.get("exception") or RuntimeError(context["message"]))

    def _write_to_self(self) -> None:
        pass

    def _run_once(self) -> None:
        ready, timers = self._ready, self._timers
        while not ready:
            if not timers:
                raise RuntimeError("deadlock: every task waits, and no timer is set")
            when_s, _, timer = heapq.heappop(timers)
            if not timer._cancelled:
                self._now_s = max(self._now_s, when_s)
                ready.append(timer)
        while timers and timers[0][0] <= self._now_s:
            ready.append(heapq.heappop(timers)[2])
        self._count_turn()
        for _ in range(len(ready)):
            handle: Any = ready.popleft()
            if not handle._cancelled:
                process = handle._context.get(_PROCESS)
                if process is None or (process.held is None and process.backlog is None):
                    handle._run()
                else:
                    (process.backlog if process.held is None else process.held).append(handle)


def virtual_loop() -> VirtualLoop:
    loop = asyncio.get_running_loop()
    assert isinstance(loop, VirtualLoop)
    return loop


def loop_us() -> int:
    return round(asyncio.get_running_loop().time() * SECOND_US)


def running_process() -> "Process | None":
    return _PROCESS.get(None)


class Process:
    """What befalls it befalls its children too: a signal goes to a server's whole group."""

    def __init__(self, place: str, parent: "Process | None" = None) -> None:
        self.place = place
        """Its machine, as the network knows it."""
        self.dead = False
        self.held: list[asyncio.Handle] | None = None
        self.backlog: deque[asyncio.Handle] | None = None
        """The callbacks that wait while it is busy."""
        self._owed_s = 0.0
        self.at_death: dict[Callable[[], object], None] = {}
        """What the kernel does for it: reset its connections."""
        self.after_write: Callable[[], object] | None = None
        """Called when it has written to a connection that it accepted."""
        self._loop = virtual_loop()
        self._loop.processes.append(self)
        self.context = contextvars.Context()
        self.context.run(_PROCESS.set, self)
        self._remains: set[asyncio.Task[Any]] = set()
        self.parent = parent
        self._children: list[Process] = []
        if parent:
            parent._children.append(self)

    @property
    def running(self) -> bool:
        return self.held is None

    @property
    def paused(self) -> bool:
        return not (self.running or self.dead)

    def run(self, work: Callable[[], T]) -> T:
        """Call `work` now. What it schedules belongs to this process."""
        return self.context.copy().run(work)

    def soon(self, callback: Callable[..., object], *args: object) -> None:
        self._loop.call_soon(callback, *args, context=self.context)

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        return self._loop.create_task(work, context=self.context.copy())

    def start(self, work: Coroutine[Any, Any, object]) -> None:
        self.watch(self.spawn(work))

    def watch(self, task: asyncio.Task[Any]) -> None:
        """Fail the run if the task raises."""
        task.add_done_callback(lambda _: task.cancelled() or task.result())

    def spend(self, cpu_s: float) -> None:
        """Be busy for that long, or longer if more of the machine's processes are busy than it has cores."""
        self._owed_s += cpu_s
        if cpu_s and self.backlog is None:
            self.backlog = deque()
            self._loop.busy[self.place] += 1
            self._loop.call_soon(self._work_off, context=contextvars.Context())

    def _work_off(self) -> None:
        loop, backlog = self._loop, self.backlog
        assert backlog is not None
        while backlog and not self._owed_s and self.held is None:
            if not (handle := backlog.popleft())._cancelled:
                handle._run()
        if self._owed_s:
            took_s, self._owed_s = self._owed_s * max(1, loop.busy[self.place] / loop.cores), 0
            loop.call_later(took_s, self._work_off)
        else:
            if self.held is not None:
                self.held[:0] = backlog
            self.backlog = None
            loop.busy[self.place] -= 1

    def pause(self) -> None:
        if self.held is None:
            self.held = []
        for child in self._children:
            child.pause()

    def resume(self) -> None:
        if self.held is not None and not self.dead:
            self._loop._ready.extend(self.held)
            self.held = None
            for child in self._children:
                child.resume()

    def kill(self) -> None:
        if not self.dead:
            self.pause()
            self.dead = True
            self._remains = asyncio.all_tasks()  # Or the collector would run their `finally` blocks.
            for act in list(self.at_death):
                act()
            for child in self._children:
                child.kill()


def simulate(main: Coroutine[Any, Any, T]) -> T:
    """Run on virtual time. An error that no task reads fails the run too."""
    loop = VirtualLoop()
    try:
        result = loop.run_until_complete(main)
        errors = list(loop.errors)
    finally:
        _unwind(loop)
    if errors:
        raise errors[0]
    return result


def _unwind(loop: VirtualLoop) -> None:
    while tasks := asyncio.all_tasks(loop):
        for process in loop.processes:  # Each time, since a server kills its workers as it ends.
            process.dead = False
            process.resume()
        for task in tasks:
            task.cancel()
        loop.run_until_complete(asyncio.wait(tasks, timeout=1))
    loop.run_until_complete(loop.shutdown_asyncgens())
    loop.close()


def simulated(test: Callable[..., Coroutine[Any, Any, None]]) -> Callable[..., None]:
    """Decorates a test that is to run on virtual time."""

    @functools.wraps(test)
    def run(*arguments: Any, **named: Any) -> None:
        simulate(test(*arguments, **named))

    return run
