"""What users call objects and their fields, and how a file's value is written there. No I/O."""

import re
from typing import Any, Literal, NamedTuple

import msgspec
from lightkube.utils.quantity import parse_quantity

from switchback.agent.targets.kubernetes.paths import Json, Named, Path, find
from switchback.agent.targets.target import TargetError
from switchback.errors import InputError

AUTOSCALER, CONFIG_MAP, DEPLOYMENT, STATEFUL_SET = "hpa", "configmap", "deployment", "statefulset"
WORKLOADS = DEPLOYMENT, STATEFUL_SET
UNSET = "(unset)"
"""How a field reads that has no value of its own, such as a variable with `valueFrom`."""

KINDS = {
    AUTOSCALER: r"hpa|horizontalpodautoscalers?(\.autoscaling)?",
    CONFIG_MAP: r"cm|configmaps?",
    DEPLOYMENT: r"deploy|deployments?(\.apps)?",
    STATEFUL_SET: r"sts|statefulsets?(\.apps)?",
}
_OF_CONTAINER = (
    r"([a-z0-9-]+:)?(image|env\.[\w.-]+|resources\.(requests|limits)\.[\w./-]+)",
    "env.VARIABLE, image, resources.requests.NAME or resources.limits.NAME, each perhaps after CONTAINER:",
)
_FIELDS = {
    AUTOSCALER: (r"minReplicas|maxReplicas|target\.\S+", "minReplicas, maxReplicas or target.METRIC"),
    CONFIG_MAP: (r"data\.[\w.-]+", "data.KEY"),
    **dict.fromkeys(WORKLOADS, _OF_CONTAINER),
}
_TARGET_KEYS = {"Utilization": "averageUtilization", "AverageValue": "averageValue", "Value": "value"}
_DEFAULT_CONTAINER: Path = "metadata", "annotations", "kubectl.kubernetes.io/default-container"


class Ref(NamedTuple):
    kind: str
    name: str

    def __str__(self) -> str:
        return f"{self.kind}/{self.name}"


class Quantity(str):
    """The API server respells these: 0.5 comes back as "500m"."""


class Field(NamedTuple):
    path: Path
    form: Literal["text", "integer", "quantity"] = "text"

    def read(self, whole: Json) -> Any:
        if (value := find(whole, self.path)) is None:
            is_empty_variable = self.path[-1] == "value" and list(find(whole, self.path[:-1]) or ()) == [
                "name"
            ]
            return "" if is_empty_variable else UNSET
        return Quantity(value) if self.form == "quantity" else value

    def written(self, value: Any) -> Any:
        return value if self.form == "integer" else text_of(value)


def means(found: Any, value: Any) -> bool:
    if isinstance(found, Quantity):
        try:
            return parse_quantity(found) == parse_quantity(text_of(value))
        except ValueError:
            return False
    return bool(found == (text_of(value) if isinstance(found, str) else value))


def text_of(value: Any) -> str:
    return value if isinstance(value, str) else msgspec.json.encode(value).decode()


def parse_ref(text: str) -> Ref:
    given, _, name = text.partition("/")
    kind = next((kind for kind, pattern in KINDS.items() if re.fullmatch(pattern, given.lower())), None)
    if not (kind and re.fullmatch(r"[a-z0-9]([a-z0-9.-]{0,251}[a-z0-9])?", name)):
        raise InputError(
            f"{text[:80]!r} is not KIND/NAME, such as deployment/fares. The kinds are {', '.join(KINDS)}."
        )
    return Ref(kind, name)


def check_fields(kind: str, fields: dict[str, str]) -> None:
    pattern, known = _FIELDS[kind]
    if not (fields and all(name and re.fullmatch(pattern, field) for name, field in fields.items())):
        raise InputError(f"Give each --setting as NAME=FIELD. For this {kind}, FIELD is {known}")
    if len(set(fields.values())) < len(fields):
        raise InputError("Two settings name the same field. Keep one.")


def container_field(text: str, template: Json) -> Field:
    """Its path is from a pod, or from a pod's template."""
    container, _, field = text.rpartition(":")
    names = [each["name"] for each in template["spec"]["containers"]]
    container = container or (names[0] if len(names) == 1 else find(template, _DEFAULT_CONTAINER))
    if container not in names:
        raise TargetError(f"its containers are {', '.join(names)}. Name one, as in {names[0]}:{field}")
    start: Path = "spec", "containers", Named(container)
    if field.startswith("env."):
        return Field((*start, "env", Named(field.removeprefix("env.")), "value"))
    return Field((*start, *field.split(".", 2)), "text" if field == "image" else "quantity")


def autoscaler_field(text: str, autoscaler: Json) -> Field:
    if not text.startswith("target."):
        return Field(("spec", text), "integer")
    named = []
    for index, metric in enumerate(autoscaler["spec"].get("metrics", ())):
        target = _TARGET_KEYS[metric[key := _source_key(metric)]["target"]["type"]]
        path = "spec", "metrics", index, key, "target", target
        form: Literal["integer", "quantity"] = "integer" if target == "averageUtilization" else "quantity"
        named.append((target_name(metric), Field(path, form)))
    if len(found := [field for name, field in named if name == text]) != 1:
        raise TargetError(f"{text} must be just one of its targets: {', '.join(name for name, _ in named)}")
    return found[0]


def target_name(metric: Json) -> str:
    """Of an autoscaler's spec or status. One that could not be read has no type, and so no name."""
    if not metric.get("type"):
        return ""
    source = metric[_source_key(metric)]
    name = source.get("name") or source["metric"]["name"]
    return f"target.{source['container']}:{name}" if "container" in source else f"target.{name}"


def _source_key(metric: Json) -> str:
    return str(metric["type"][0].lower() + metric["type"][1:])
