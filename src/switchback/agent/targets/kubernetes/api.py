"""The calls that the agent makes to an API server, in one namespace."""

import logging
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future
from http import HTTPStatus
from typing import Any, TypeVar

import httpx2
import msgspec
import yaml
from lightkube import ApiError, Client, ConfigError, KubeConfig, operators
from lightkube.generic_resource import create_namespaced_resource
from lightkube.types import PatchType

from switchback.agent.targets.kubernetes import names
from switchback.agent.targets.kubernetes.names import Ref
from switchback.agent.targets.kubernetes.paths import MANAGER, Json, Path, intent, own_entry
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

    def apply(self, ref: Ref, values: Callable[[Json], Mapping[Path, Any]], *, dry_run: bool = False) -> Json:
        """`values` is given the object as it stands, and again if somebody else changes that first."""
        while True:
            whole = self.get(ref)
            try:
                return self._patch(ref, intent(whole, values(whole)), PatchType.APPLY, dry_run)
            except ApiError as error:
                if error.status.code != HTTPStatus.CONFLICT:
                    raise

    def release(self, ref: Ref, whole: Json) -> None:
        """Leave the values, and stop managing them. Otherwise their owner's next change would conflict."""
        if (index := own_entry(whole)) is None:
            return
        entries = "/metadata/managedFields"
        steps: list[Json] = [{"op": "test", "path": f"{entries}/{index}/manager", "value": MANAGER}]
        if len(whole["metadata"]["managedFields"]) > 1:
            steps.append({"op": "remove", "path": f"{entries}/{index}"})
        else:  # An empty list would be ignored.
            steps.append({"op": "replace", "path": entries, "value": [{}]})
        self._patch(ref, steps, PatchType.JSON)

    def _patch(self, ref: Ref, body: Json | list[Json], kind: PatchType, dry_run: bool = False) -> Json:
        self.left_s()
        resource = _RESOURCES[ref.kind]
        return dict(
            self._client.patch(resource, ref.name, body, patch_type=kind, force=True, dry_run=dry_run)
        )

    def delete_pod(self, name: str) -> None:
        self.left_s()
        self._client.delete(_POD, name)

    def list_pods(self, selector: Json, keep: Callable[[Json], T]) -> tuple[list[T], str]:
        """What is kept of each, and the version from which to watch them."""
        pages = self._client.list(_POD, labels=_labels(selector), chunk_size=PAGE_PODS)
        return [keep(each) for each in pages], pages.resourceVersion

    def watch_pods(self, selector: Json, version: str) -> Iterator[tuple[str, Json]]:
        """It raises once it cannot go on from where it was, as when that version has expired."""
        return self._client.watch(
            _POD, labels=_labels(selector), resource_version=version, server_timeout=WATCH_S
        )


def _labels(selector: Json) -> dict[str, Any]:
    """Of several demands on one key it keeps one, so it may select too many."""
    demands = selector.get("matchExpressions", ())
    labels: Json = {each["key"]: _OPERATORS[each["operator"]](each.get("values")) for each in demands}
    return {**labels, **selector.get("matchLabels", {})}
