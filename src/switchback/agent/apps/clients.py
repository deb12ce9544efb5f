"""The clients of the port that have given a name. No I/O, and every time is on the monotonic clock.

HTTP has no lasting connection, so a death cannot be seen. A client that names itself promises to call often
and to say when it closes. Blocks then wait for it, and if it falls silent, that is a death.
One that is behind is alive, and blocks wait until it has caught up.

A client is a guest while the stamps of all its calls say that another agent watches it, or may, as a retry's
do. Its silence is no death here. Unless that agent said that it does, the guest's block is unwatched.
"""

from collections import OrderedDict
from collections.abc import Callable
from typing import NamedTuple

from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.timing import RECORD_WINDOW_US
from switchback.wire.batch import Death

SILENCE_US = 3 * RECORD_WINDOW_US
LONGEST_WAIT_US = 2 * SILENCE_US
"""For a client that is alive, and stays behind."""
LONGEST_LOOK_US = 2 * SECOND_US
"""The agent looks every second. After a longer gap it was stalled itself, and could not have heard."""
MAX_CLIENTS = 10_000


class _Heard(NamedTuple):
    at_us: int
    listened_us: int
    is_guest: bool
    asked: set[str]


class Clients:
    def __init__(self) -> None:
        self.has_had_any = False
        self.on_news: Callable[[str, bool], None] = lambda _name, _is_watched: None
        """For each sign of life of a client that it watches, and for each client that it forgets."""
        self._heard: OrderedDict[str, _Heard] = OrderedDict()
        """The longest silent is first."""
        self._caught_up_us: OrderedDict[str, int] = OrderedDict()
        """The furthest behind is first."""
        self._looked_us = self._listened_us = 0

    @property
    def names(self) -> list[str]:
        """Of those that it watches."""
        return list(filter(self.watches, self._heard))

    def hear(self, name: str, now_us: int, *, as_guest: bool = False) -> None:
        if not (last := self._heard.pop(name, None)) and len(self._heard) >= MAX_CLIENTS:
            raise InputError(f"This agent has {MAX_CLIENTS:,} clients. Give one name to each process.")
        self.has_had_any = True
        is_guest = as_guest and (last is None or last.is_guest)
        self._heard[name] = _Heard(
            now_us, self._listen_until(now_us), is_guest, last.asked if last else set()
        )
        self._caught_up_us.setdefault(name, now_us)
        if not is_guest:
            self.on_news(name, True)

    def inherit(self, name: str, alive_us: int, now_us: int) -> None:
        """From the last agent, the longest silent first. Its silence counts only from now."""
        self.has_had_any = True
        self._heard[name] = _Heard(alive_us, self._listen_until(now_us), False, set())
        self._caught_up_us[name] = alive_us

    def note_caught_up(self, name: str, now_us: int) -> None:
        """A call of its that was not overdue is in the spool."""
        if self._caught_up_us.pop(name, None) is not None:
            self._caught_up_us[name] = now_us

    def forget(self, name: str) -> None:
        self._heard.pop(name, None)
        self._caught_up_us.pop(name, None)
        self.on_news(name, False)

    def note_alive(self, name: str, now_us: int) -> None:
        """Only a record call makes a client known."""
        if name in self._heard:
            self.hear(name, now_us, as_guest=True)

    def asked_by(self, name: str | None) -> set[str]:
        """The experiments that it has asked for. What is added is kept for as long as the client is known."""
        return self._heard[name].asked if name and name in self._heard else set()

    def watches(self, name: str) -> bool:
        return name in self._heard and not self._heard[name].is_guest

    def longest_lag_us(self, now_us: int) -> int:
        silence_us = next((now_us - heard.at_us for heard in self._heard.values()), 0)
        behind_us = next((now_us - at_us for at_us in self._caught_up_us.values()), 0)
        return max(silence_us, min(behind_us, LONGEST_WAIT_US))

    def take_dead(self, now_us: int) -> list[Death]:
        dead, listened_us = [], self._listen_until(now_us)
        while self._heard:
            name, heard = next(iter(self._heard.items()))
            if listened_us - heard.listened_us < SILENCE_US:
                break
            self.forget(name)
            if not heard.is_guest:
                dead.append(Death(name, heard.at_us, heard.at_us + SILENCE_US))
        return dead

    def _listen_until(self, now_us: int) -> int:
        """For how long in all the agent has been listening."""
        self._listened_us += min(now_us - self._looked_us, LONGEST_LOOK_US)
        self._looked_us = now_us
        return self._listened_us
