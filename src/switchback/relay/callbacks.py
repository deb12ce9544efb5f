"""The callbacks of all a stream's clients, which the servers hear of as one."""

from switchback.node.flipper import Flipper
from switchback.node.stamper import Choice, Settings
from switchback.relay.clients import Clients
from switchback.wire.stamp import Arm


class Callbacks:
    def __init__(self, clients: Clients) -> None:
        self._clients = clients
        self._unheard: dict[str, Choice] = {}

    @property
    def flippers(self) -> list[Flipper]:
        return [client.flipper for client in self._clients.all.values() if client.flipper]

    @property
    def failure(self) -> str:
        return next((flipper.failure for flipper in self.flippers if flipper.failure), "")

    def pending_controls(self) -> dict[str, Choice]:
        if self._clients.has_unheard_callback:
            for grant in self._clients.grant_state.experiments:
                settings = grant.runs[0].settings[Arm.CONTROL] if grant.runs else {}
                self._unheard[grant.name] = Choice(Arm.CONTROL, settings)
        else:
            self._unheard = {}
        heard = {name: each for flipper in self.flippers for name, each in flipper.pending_controls().items()}
        return self._unheard | heard

    def correct_control(self, name: str, settings: Settings) -> None:
        for flipper in self.flippers:
            flipper.correct_control(name, settings)
