"""A target for each kind of object. A spec says what is asked for, and pods or a status what is serving.

Each kind names the workloads whose pods would serve its settings, and `KubernetesObject._read` judges them.
"""

import hashlib
import re
import threading
from abc import ABC, abstractmethod
from collections.abc import Sequence
from functools import partial

from lightkube import ApiError

from switchback.agent.targets.kubernetes import deploy_tools, names
from switchback.agent.targets.kubernetes.api import Api
from switchback.agent.targets.kubernetes.names import UNSET, Field, Ref
from switchback.agent.targets.kubernetes.ownership import managers
from switchback.agent.targets.kubernetes.paths import Json, Path, find
from switchback.agent.targets.kubernetes.pods import Pod
from switchback.agent.targets.kubernetes.readers import reads
from switchback.agent.targets.kubernetes.workload import (
    Followed,
    Scaled,
    Seen,
    Values,
    Workload,
    has,
    why_not_rolling,
    why_unserved,
)
from switchback.agent.targets.target import Change, Reading, TargetError, ThirdValueError
from switchback.clock import SECOND_US
from switchback.errors import InputError
from switchback.node.stamper import Settings

_DEFAULT_WINDOWS_S = {"scaleUp": 0, "scaleDown": 300}


class KubernetesObject(ABC):
    restarts = True
    """A change replaces the pods."""

    def __init__(self, api: Api, ref: Ref, settings: dict[str, str], workloads: Sequence[Ref]) -> None:
        self.api, self.ref, self.settings = api, ref, settings
        self._workloads = [Workload(api, each) for each in workloads]
        self._followed: Sequence[Followed] = self._workloads
        self._marked: set[str] = set()
        """The settings that have had an agent's treatment since this one last wrote control."""

    @abstractmethod
    def _field(self, text: str, whole: Json) -> Field: ...

    @abstractmethod
    def _look(self, whole: Json) -> list[Seen]:
        """At the workloads whose pods would serve it."""

    def _why_unused(self, whole: Json, seen: list[Seen]) -> str:
        """Why a setting acts on nothing, though those have pods. Empty if each does."""
        return ""

    @abstractmethod
    def _waits_for(self, whole: Json, asked: Settings, seen: list[Seen]) -> str:
        """Why what is asked for is not serving. Empty if it is."""

    @abstractmethod
    def _write(self, change: Change, dry_run: bool) -> None: ...

    def _lag_us(self, whole: Json) -> int:
        return 0

    def read(self, interrupted: threading.Event | None = None) -> Reading:
        reading = self.api.in_time(self._read)
        serving = None if reading.converging else reading.values
        deaths = tuple(pod for each in self._followed for pod in each.take_deaths(serving))
        return reading._replace(deaths=deaths)

    def apply(self, change: Change, interrupted: threading.Event) -> None:
        self._marked -= change.values.keys()
        self.api.in_time(lambda: self._write_own(change))
        self._marked |= set() if change.is_control else change.values.keys()

    def _write_own(self, change: Change) -> None:
        while change.values:
            try:
                return self._write(change, dry_run=False)
            except ThirdValueError as error:
                change = change.without(error.settings)

    def _refuse_third_values(self, change: Change, fields: dict[str, Field], whole: Json) -> None:
        """`whole` is the version that a write is about to replace, so no edit can come in between."""
        if third := [
            n for n, field in fields.items() if not change.may_replace(n, field.read(whole), names.means)
        ]:
            raise ThirdValueError(third)

    def _refuse_rewritten(self, change: Change, tried: Json) -> None:
        """A treatment that admission stores as another value would pass for somebody else's, and stay."""
        for name, value in () if change.is_control else change.values.items():
            if not names.means(stored := self._field(self.settings[name], tried).read(tried), value):
                raise TargetError(f"the API server would store {value!r} as {stored!r}, so write that")

    def refusal(self, values: Settings) -> str | None:
        def try_them() -> str:
            self._write(Change(values), dry_run=True)
            rolled = self._workloads if self.restarts else ()
            reasons = ((each.ref, why_not_rolling(self.api.get(each.ref))) for each in rolled)
            return next((f"{ref} would not roll, since {why}." for ref, why in reasons if why), "")

        try:
            return self.api.in_time(try_them)
        except TargetError as error:
            return str(error)

    def _read(self) -> Reading:
        whole = self.api.get(self.ref)
        fields = {name: self._field(text, whole) for name, text in self.settings.items()}
        asked = {name: field.read(whole) for name, field in fields.items()}
        writers = {name: managers(whole, field.path) for name, field in fields.items()}
        seen = self._look(whole)
        waits_for = self._waits_for(whole, asked, seen)
        unserved = why_unserved(seen) or self._why_unused(whole, seen)
        self._marked |= (marked := {name for name in fields if find(whole, self._mark(name))})
        # A deploy tool leaves the mark in place, so without it the control is another agent's.
        by_tools = {
            n: deploy_tools.explain(self.settings[n], writers[n])
            for n in fields.keys() - (self._marked - marked)
        }
        return Reading(
            values=asked,
            converging=bool(waits_for),
            instance=whole["metadata"]["uid"],
            # Whoever changes a field becomes its manager. The generation would also count each scaling.
            revision=[[(each.get("manager"), each.get("time")) for each in its] for its in writers.values()],
            tells=True,
            means=names.means,
            waits_for=waits_for,
            asked=asked,
            synced={name: text for name, text in by_tools.items() if text},
            lag_us=self._lag_us(whole),
        ).unless_unserved(unserved)

    def _mark(self, name: str) -> Path:
        """An annotation that the object has from an agent's treatment until an agent's control."""
        return "metadata", "annotations", f"switchback/treatment-{_digest(self.settings[name])}"

    def _marks(self, change: Change) -> dict[Path, object]:
        return {self._mark(n): None if change.is_control else self.settings[n] for n in change.values}

    def _set(self, change: Change, dry_run: bool) -> Json:
        """A field that is gone keeps no other from control."""

        def paths(whole: Json) -> dict[Path, object]:
            fields, found, failures = {}, {}, []
            for name, value in change.values.items():
                try:
                    field = fields[name] = self._field(self.settings[name], whole)
                    found[field.path] = field.written(value)
                except TargetError as error:
                    failures.append(error)
            if failures and not (found and change.is_control):
                raise failures[0]
            self._refuse_third_values(change, fields, whole)
            return found | self._marks(change)

        return self.api.write(self.ref, paths, partial(self._refuse_rewritten, change), dry_run=dry_run)


class Template(KubernetesObject):
    """The containers of a Deployment or a StatefulSet."""

    def __init__(self, api: Api, ref: Ref, settings: dict[str, str]) -> None:
        super().__init__(api, ref, settings, [ref])
        self._fields: dict[str, Field] = {}

    def _container_field(self, text: str, template: Json) -> Field:
        """It keeps to the container that it first found, whichever others are added."""
        if not (text in self._fields and find(template, self._fields[text].path[:3])):
            self._fields[text] = names.container_field(text, template)
        return self._fields[text]

    def _field(self, text: str, whole: Json) -> Field:
        field = self._container_field(text, whole["spec"]["template"])
        return field._replace(path=("spec", "template", *field.path))

    def _of_pod(self, values: Settings, template: Json) -> Values:
        """What a template leaves unset, admission may fill in."""
        given = ((self.settings[name], value) for name, value in values.items() if value is not UNSET)
        return {self._container_field(text, template): value for text, value in given}

    def _look(self, whole: Json) -> list[Seen]:
        return [self._workloads[0].look(whole)]

    def _waits_for(self, whole: Json, asked: Settings, seen: list[Seen]) -> str:
        values = self._of_pod(asked, whole["spec"]["template"])
        return self._workloads[0].waits_for(seen[0], asked, lambda pod: has(pod.made_from, values))

    def _write(self, change: Change, dry_run: bool) -> None:
        def values(whole: Json) -> Values:
            fields = {name: self._field(self.settings[name], whole) for name in change.values}
            self._refuse_third_values(change, fields, whole)
            return self._of_pod(change.values, whole["spec"]["template"])

        def had_treatment(pod: Pod) -> bool:
            return any(
                has(pod.made_from, {self._fields[self.settings[name]]: value})
                for name, control in change.values.items()
                for value in change.replaces.get(name, ())
                if value != control
            )

        check = partial(self._refuse_rewritten, change)
        self._workloads[0].roll(change, values, self._marks(change), had_treatment, check, dry_run=dry_run)


class Autoscaler(KubernetesObject):
    restarts = False
    _scaled: tuple[Json, Workload | Scaled] | None = None

    def _field(self, text: str, whole: Json) -> Field:
        return names.autoscaler_field(text, whole)

    def _look(self, whole: Json) -> list[Seen]:
        target = whole["spec"]["scaleTargetRef"]
        ref = Ref(target["kind"].lower(), target["name"])
        is_workload = ref.kind in names.WORKLOADS and target.get("apiVersion") == "apps/v1"
        if not (self._scaled and self._scaled[0] == target):
            self._scaled = target, (Workload if is_workload else Scaled)(self.api, ref)
        self._followed = [scaled := self._scaled[1]]
        return [scaled.look() if isinstance(scaled, Workload) else scaled.look(target)]

    def _why_unused(self, whole: Json, seen: list[Seen]) -> str:
        """It calls itself active for as long as its other metrics ask for no fewer replicas."""
        status = whole.get("status", {})
        read = set(map(names.target_name, status.get("currentMetrics") or ()))
        if unread := [
            text for text in self.settings.values() if text.startswith("target.") and text not in read
        ]:
            failed = (
                each
                for each in status.get("conditions", ())
                if each["type"] == "ScalingActive" and each["status"] == "False"
            )
            why = "".join(f", with {each.get('reason')}" for each in failed)
            return f"{self.ref} cannot read the metric of {unread[0]}{why}"
        return ""

    def _waits_for(self, whole: Json, asked: Settings, seen: list[Seen]) -> str:
        spec, status = whole["spec"], whole.get("status", {})
        conditions = {each["type"]: each for each in status.get("conditions", ())}
        generation = whole["metadata"].get("generation", 0)
        if not conditions or status.get("observedGeneration", generation) < generation:
            return "its controller has not seen it yet"
        needs_metrics = any(text.startswith("target.") for text in self.settings.values())
        for name in "AbleToScale", *["ScalingActive"] * needs_metrics:
            if find(conditions, (name, "status")) == "False":
                return f"it is not scaling, with {conditions[name].get('reason')}"
        if not spec["minReplicas"] <= (replicas := status.get("currentReplicas", 0)) <= spec["maxReplicas"]:
            return f"it has {replicas} replicas, which is outside its bounds"
        return ""

    def _lag_us(self, whole: Json) -> int:
        """For so long it goes by what it would have done under the other arm."""
        windows_s = (
            (find(whole, ("spec", "behavior", way)) or {}).get("stabilizationWindowSeconds", default_s)
            for way, default_s in _DEFAULT_WINDOWS_S.items()
        )
        return int(max(windows_s)) * SECOND_US

    def _write(self, change: Change, dry_run: bool) -> None:
        self._set(change, dry_run)


class ConfigMap(KubernetesObject):
    """Nothing shows when a running pod has read a key again, if it ever does. So the pods are replaced, and
    each new one is annotated with a digest of the value that the key had by then.

    A pod that has lived through a change of a key may have either value, whatever its digest: a container
    reads it again when it restarts. So each change begins an edition, and no pod of an earlier one stays.
    It is named for the ConfigMap's version, so a write that is repeated replaces no pod twice."""

    _outdated = False
    """A key has changed since the templates' edition began."""
    _starts: dict[str, int] | None = None
    """By pod, its restarts at the last reading, if the ConfigMap had an agent's treatment then."""
    _started_on_treatment: frozenset[str] = frozenset()
    """The pods that have read it between two such readings, whatever their annotations say."""

    @property
    def _edition(self) -> Field:
        return Field(("metadata", "annotations", f"switchback/edition-{_digest(str(self.ref))}"))

    def _field(self, text: str, whole: Json) -> Field:
        return Field(("data", text.removeprefix("data.")))

    def _digests(self, values: Settings) -> Values:
        return {
            Field(
                ("metadata", "annotations", f"switchback/data-{_digest(f'{self.ref}/{self.settings[name]}')}")
            ): _digest(names.text_of(value))
            for name, value in values.items()
        }

    def _unread_by(self, made_from: Json) -> list[str]:
        keys = (text.removeprefix("data.") for text in self.settings.values())
        return [key for key in keys if not reads(made_from, self.ref.name, key)]

    def _look(self, whole: Json) -> list[Seen]:
        return [each.look() for each in self._workloads]

    def _why_unused(self, whole: Json, seen: list[Seen]) -> str:
        """Each workload needs one of the keys, and each key a workload that has replicas."""
        unread = [set(self._unread_by(each.whole["spec"]["template"])) for each in seen]
        for each, keys in zip(seen, unread, strict=True):
            if len(keys) == len(self.settings):
                return f"{each.ref} has no variable or mounted file from the key {min(keys)} of {self.ref}"
        if keys := set.intersection(
            *(keys for each, keys in zip(seen, unread, strict=True) if each.replicas)
        ):
            return f"no pod has a variable or a mounted file from the key {min(keys)} of {self.ref}"
        return ""

    def _waits_for(self, whole: Json, asked: Settings, seen: list[Seen]) -> str:
        digests = self._digests(asked)
        is_treated = any(find(whole, self._mark(name)) for name in asked)
        self._note_starts(is_treated, seen)
        writers = [managers(whole, self._field(self.settings[name], whole).path) for name in asked]

        def has_key(pod: Pod, field: Field, its: list[Json]) -> bool:
            if (found := field.read(pod.made_from)) is UNSET:  # It is from before any experiment.
                return not is_treated
            return found == digests[field] or (
                bool(its) and all(each.get("time", "~") < pod.created for each in its)
            )

        def is_current(template: Json, pod: Pod) -> bool:
            return (
                self._edition.read(pod.made_from) == self._edition.read(template)
                and self._unread_by(pod.made_from) == self._unread_by(template)
                and all(has_key(pod, *each) for each in zip(digests, writers, strict=True))
            )

        waits = []
        for workload, its in zip(self._workloads, seen, strict=True):
            template = its.whole["spec"]["template"]
            self._outdated |= any(field.read(template) not in (UNSET, digests[field]) for field in digests)
            waits.append(workload.waits_for(its, asked, partial(is_current, template)))
        return next(filter(None, waits), "")

    def _note_starts(self, is_treated: bool, seen: list[Seen]) -> None:
        last, starts = self._starts, {pod.uid: pod.restarts for each in seen for pod in each.pods}
        started = dict(starts.items() - last.items()) if is_treated and last is not None else {}
        self._started_on_treatment = self._started_on_treatment.union(started).intersection(starts)
        self._starts = starts if is_treated else None

    def _write(self, change: Change, dry_run: bool) -> None:
        """One workload's failure keeps no other from the change."""
        before, digests = self.api.get(self.ref), self._digests(change.values)
        keys = {self._field(self.settings[name], before): value for name, value in change.values.items()}
        self._outdated |= not (dry_run or has(before, keys))
        version = self._set(change, dry_run)["metadata"]["resourceVersion"]
        marks = {Field(path): text or UNSET for path, text in self._marks(change).items()}

        def annotations(whole: Json) -> Values:
            stands = has(template := whole["spec"]["template"], digests) and not self._outdated
            return {**digests, **marks, self._edition: self._edition.read(template) if stands else version}

        def had_treatment(pod: Pod) -> bool:
            return pod.uid in self._started_on_treatment or not has(pod.made_from, marks)

        failures = []
        for workload in self._workloads:
            try:
                workload.roll(change, annotations, {}, had_treatment, dry_run=dry_run)
            except (ApiError, TargetError) as error:
                failures.append(error)
        if failures:
            raise failures[0]
        self._outdated &= dry_run


def _digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:16]


def open_object(api: Api, text: str, settings: dict[str, str], used_by: Sequence[str]) -> KubernetesObject:
    """It calls no server."""
    ref, users = names.parse_ref(text), list(dict.fromkeys(map(names.parse_ref, used_by)))
    names.check_fields(ref.kind, settings)
    if not re.fullmatch(r"[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?", api.namespace):
        raise InputError(f"{api.namespace[:80]!r} cannot be the name of a namespace.")
    if (ref.kind == names.CONFIG_MAP) != bool(users) or any(
        each.kind not in names.WORKLOADS for each in users
    ):
        raise InputError(
            "A configmap, and nothing else, needs --used-by for each deployment or statefulset that reads "
            "it. Their pods are replaced at each change, since nothing else shows that they have it."
        )
    if ref.kind in names.WORKLOADS:
        return Template(api, ref, settings)
    return (ConfigMap if users else Autoscaler)(api, ref, settings, users)
