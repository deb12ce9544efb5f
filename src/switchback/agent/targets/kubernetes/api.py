"""The calls that the agent makes to an API server, in one namespace."""

import logging
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future
from contextlib import contextmanager
from http import HTTPStatus
from typing import Any, TypeVar

import httpx2
import msgspec
import yaml
from lightkube import ApiError, Client, ConfigError, KubeConfig, operators
from lightkube.core.selector import build_selector
from lightkube.generic_resource import create_namespaced_resource
from lightkube.types import OnErrorAction, OnErrorResult, PatchType

from switchback.agent.targets.kubernetes import names, ownership
from switchback.agent.targets.kubernetes.names import Ref
from switchback.agent.targets.kubernetes.ownership import MANAGER
from switchback.agent.targets.kubernetes.paths import Json, Path, with_values
from switchback.agent.targets.target import TargetError
from switchback.errors import InputError

PAGE_PODS = 500
WATCH_S = 30
"""The server ends a watch after this, so a longer silence shows a dead connection."""
FAILURES = httpx2.HTTPError, ConfigError, OSError, msgspec.DecodeError

_POD = create_namespaced_resource("", "v1", "Pod", "pods")
_RESOURCES = {
    names.AUTOSCALER: create_namespaced_resource(
        "autoscaling", "v2", "HorizontalPodAutoscaler", "horizontalpodautoscalers"
    ),
    names.CONFIG_MAP: create_namespaced_resource("", "v1", "ConfigMap", "configmaps"),
    names.DEPLOYMENT: create_namespaced_resource("apps", "v1", "Deployment", "deployments"),
    names.STATEFUL_SET: create_namespaced_resource("apps", "v1", "StatefulSet", "statefulsets"),
}
_OPERATORS: dict[str, Callable[..., Any]] = {
    "In": operators.in_,
    "NotIn": operators.not_in,
    "Exists": lambda _: operators.exists(),
    "DoesNotExist": lambda _: operators.not_exists(),
}
T = TypeVar("T")

logging.getLogger("httpx2").setLevel(logging.WARNING)


class Api:
    def __init__(
        self, kubeconfig: str | None, context: str | None, namespace: str | None, timeout_s: float
    ) -> None:
        try:
            config = (KubeConfig.from_file(kubeconfig) if kubeconfig else KubeConfig.from_env()).get(context)
            self._client = Client(config, namespace, httpx2.Timeout(timeout_s), field_manager=MANAGER)
        except (
            ConfigError,
            OSError,
            ValueError,
            LookupError,
            TypeError,
            AttributeError,
            AssertionError,
            yaml.YAMLError,
        ) as error:
            # A parser's message would quote the file, which has secrets.
            why = error if isinstance(error, ConfigError | OSError) else "it is not a whole kubeconfig"
            raise InputError(
                f"Kubernetes' credentials cannot be used: {why}. Give --kubeconfig, or run the agent in a "
                "pod that has a service account."
            ) from error
        # The client would wait for ever, and has no option for this.
        self._client._client._watch_timeout.read = WATCH_S + timeout_s
        self.context: str = self._client.config.context_name
        self.namespace: str = self._client.namespace
        self._timeout_s = timeout_s
        self._call = threading.local()
        self._plurals: dict[tuple[str, str], str] = {}

    def in_time(self, work: Callable[[], T]) -> T:
        """One timeout for all the requests that `work` makes. It begins none after that."""
        deadline_s, outcome = time.monotonic() + self._timeout_s, Future[T]()

        def run() -> None:
            self._call.deadline_s = deadline_s
            try:
                outcome.set_result(work())
            except Exception as error:
                outcome.set_exception(error)

        threading.Thread(target=run, daemon=True).start()
        try:
            return outcome.result(self._timeout_s)
        except (TimeoutError, httpx2.TimeoutException) as error:
            raise TargetError(f"the API server took longer than {self._timeout_s:g} s") from error
        except ApiError as error:
            raise TargetError(f"the API server answered {error.status.code}: {error}") from error
        except FAILURES as error:
            raise TargetError(f"the API server cannot be reached: {error}") from error

    def left_s(self) -> float:
        left_s: float = self._call.deadline_s - time.monotonic()
        if left_s <= 0:
            raise TimeoutError
        return left_s

    def get(self, ref: Ref) -> Json:
        """With no resource version, so it is the most recent."""
        self.left_s()
        return dict(self._client.get(_RESOURCES[ref.kind], ref.name))

    def get_scale(self, scaled: Json) -> Json:
        """Of an autoscaler's target, of any kind. It has the replicas, and the selector of their pods."""
        version, kind = scaled.get("apiVersion", "v1"), scaled["kind"]
        root = f"apis/{version}" if "/" in version else f"api/{version}"
        if (version, kind) not in self._plurals:
            listed = self._get_path(root)["resources"]
            plurals = [each["name"] for each in listed if each["kind"] == kind and "/" not in each["name"]]
            if not plurals:
                raise TargetError(f"it scales a {kind}, and {version} has no such kind")
            self._plurals[version, kind] = plurals[0]
        plural = self._plurals[version, kind]
        return self._get_path(f"{root}/namespaces/{self.namespace}/{plural}/{scaled['name']}/scale")

    def _get_path(self, path: str) -> Json:
        """The client has no call for discovery."""
        self.left_s()
        if (response := self._client._client._client.get(path)).is_error:
            raise ApiError(request=response.request, response=response)
        return msgspec.json.decode(response.content, type=Json)

    def write(
        self,
        ref: Ref,
        values: Callable[[Json], Mapping[Path, Any]],
        check: Callable[[Json], None] = lambda tried: None,
        *,
        dry_run: bool = False,
    ) -> Json:
        """`values` is given the object as it stands, and again if somebody else changes that first.

        Its fields keep their managers. A dry run first shows which of them the write would take.
        `check` is given what that run would store, and may raise.
        """
        tried_on, loan = None, ownership.Loan()
        while True:
            whole = self.get(ref) if dry_run else self._hand_back(ref, self.get(ref))
            changed = with_values(whole, wanted := values(whole))
            if changed == whole and not dry_run:
                return whole
            with _unless_changed():
                if tried_on != (wanted, owners := ownership.owners(whole)):
                    tried = self._patch(ref, whole, changed, dry_run=True)
                    check(tried)
                    if dry_run:
                        return tried
                    tried_on, loan = (wanted, owners), ownership.taken(whole, tried)
                return self._hand_back(ref, self._patch(ref, whole, ownership.borrowing(changed, loan)))

    def _hand_back(self, ref: Ref, whole: Json) -> Json:
        while returned := ownership.handed_back(whole):
            with _unless_changed():
                return self._patch(ref, whole, returned)
            whole = self.get(ref)
        return whole

    def _patch(self, ref: Ref, whole: Json, changed: Json, *, dry_run: bool = False) -> Json:
        """The metadata has the version that was read. So it cannot land late, or undo another's write."""
        self.left_s()
        parts = (key for key, part in changed.items() if key == "metadata" or part != whole.get(key))
        steps = [{"op": "add", "path": f"/{key}", "value": changed[key]} for key in parts]
        resource = _RESOURCES[ref.kind]
        return dict(self._client.patch(resource, ref.name, steps, patch_type=PatchType.JSON, dry_run=dry_run))

    def delete_pod(self, name: str) -> None:
        self.left_s()
        self._client.delete(_POD, name)

    def list_pods(self, selector: str, keep: Callable[[Json], T]) -> tuple[list[T], str]:
        """What is kept of each, and the version from which to watch them."""
        pages = self._client.list(_POD, labels={selector: None}, chunk_size=PAGE_PODS)
        return [keep(each) for each in pages], pages.resourceVersion

    def watch_pods(self, selector: str, version: str) -> Iterator[tuple[str, Json]]:
        """It raises once it cannot go on from where it was, as when that version has expired."""
        return self._client.watch(
            _POD, labels={selector: None}, resource_version=version, server_timeout=WATCH_S, on_error=_close
        )


def _close(error: Exception, _: int) -> OnErrorResult:
    """The client leaves a refused watch open, and has only a hundred connections."""
    if isinstance(error, httpx2.HTTPStatusError) and error.response:
        error.response.close()
    return OnErrorResult(OnErrorAction.RAISE)


@contextmanager
def _unless_changed() -> Iterator[None]:
    """It leaves the block if somebody else has changed the object since it was read."""
    try:
        yield
    except ApiError as error:
        if error.status.code != HTTPStatus.CONFLICT:
            raise


def selector_of(labels: Mapping[str, list[str]], demands: Iterable[Json]) -> str:
    """As a query has it. Each label may have any of its values."""
    others = ((each["key"], _OPERATORS[each["operator"]](each.get("values"))) for each in demands)
    return build_selector([*labels.items(), *others])
