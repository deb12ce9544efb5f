"""Each kind of target as data, so that the watchdog's process can open the same one."""

from typing import TYPE_CHECKING, ClassVar

import msgspec

from switchback.agent.targets.command import Command
from switchback.agent.targets.valkey.server import Valkey

if TYPE_CHECKING:
    from switchback.agent.targets.kubernetes.objects import KubernetesObject


class _Spec(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    timeout_s: float
    """For one call."""
    converges_us: int = 0
    """From the end of an `apply` until its change is serving, at most."""
    slow: bool = False
    """That is known of it, and is not just patience. So the washout must cover it."""
    restarts: bool = False
    """A change may restart something, so it is applied anew for each block or long hold."""
    apply_may_restart: ClassVar[bool] = True
    """Declared or not. If it cannot, a restart during a change is a crash."""


class ValkeySpec(_Spec, frozen=True):
    url: str
    password: str | None
    parameters: dict[str, str]
    may_move: bool = True
    """Or else the address is the server's own, as its deployment lists it."""
    apply_may_restart: ClassVar[bool] = False

    def open(self) -> Valkey:
        return Valkey(self.url, self.password, self.parameters, self.timeout_s, self.may_move)


class CommandSpec(_Spec, frozen=True):
    apply: list[str]
    read: list[str]
    settings: list[str]

    def open(self) -> Command:
        return Command(self.apply, self.read, self.settings, self.timeout_s)


class KubernetesSpec(_Spec, frozen=True):
    ref: str
    settings: dict[str, str]
    used_by: tuple[str, ...] = ()
    kubeconfig: str | None = None
    context: str | None = None
    namespace: str | None = None

    def open(self) -> "KubernetesObject":
        from switchback.agent.targets.kubernetes.api import Api
        from switchback.agent.targets.kubernetes.objects import open_object

        api = Api(self.kubeconfig, self.context, self.namespace, self.timeout_s)
        return open_object(api, self.ref, self.settings, self.used_by)

    def resolved(self) -> "KubernetesSpec":
        """With no default left, so that a later `kubectl config use-context` misleads no watchdog."""
        opened = self.open()
        place = {"ref": str(opened.ref), "context": opened.api.context, "namespace": opened.api.namespace}
        return msgspec.structs.replace(self, **place, slow=True, restarts=opened.restarts)


Spec = ValkeySpec | CommandSpec | KubernetesSpec
