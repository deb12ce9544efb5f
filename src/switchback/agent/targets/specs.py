"""Each kind of target as data, so that the watchdog's process can open the same one."""

import msgspec

from switchback.agent.targets.command import Command
from switchback.agent.targets.valkey.server import Valkey


class _Spec(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    timeout_s: float
    """For one call."""
    converges_us: int = 0
    """From the end of an `apply` until its change is serving, at most."""


class ValkeySpec(_Spec, frozen=True):
    url: str
    password: str | None
    parameters: dict[str, str]
    may_move: bool = True
    """Or else the address is the server's own, as its deployment lists it."""

    def open(self) -> Valkey:
        return Valkey(self.url, self.password, self.parameters, self.timeout_s, self.may_move)


class CommandSpec(_Spec, frozen=True):
    apply: list[str]
    read: list[str]
    settings: list[str]

    def open(self) -> Command:
        return Command(self.apply, self.read, self.settings, self.timeout_s)


Spec = ValkeySpec | CommandSpec
