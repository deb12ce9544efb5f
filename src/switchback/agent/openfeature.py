"""An OpenFeature provider over a node. It needs the `openfeature` extra.

`track` carries no arm, and evaluating again could give another. So each evaluation's metadata names the
request that it pinned, and `track` records under the one that its context names. Under the middleware, both
use the request being served, and no name is needed, until its response has ended.

An evaluation that fails pins a request too. The app serves it all the same, so its row must be stored.
"""

import logging
import os
from collections import OrderedDict
from collections.abc import Mapping
from copy import deepcopy
from typing import Any, SupportsFloat, SupportsIndex, cast

from openfeature.evaluation_context import EvaluationContext
from openfeature.exception import ErrorCode
from openfeature.flag_evaluation import FlagResolutionDetails, Reason
from openfeature.provider import AbstractProvider, Metadata
from openfeature.track import TrackingEventDetails

from switchback.node import unpatched
from switchback.node.integrations.flags import find_flag
from switchback.node.integrations.visit import open_visit
from switchback.node.request import Request, StampSet
from switchback.node.sdk import Node
from switchback.wire.stamp import Arm

STAMP = "stamp"
"""The key in a flag's metadata, and in the context that is passed back."""
MAX_PINNED = 100_000

log = logging.getLogger("switchback")
_lock = unpatched.Lock()
os.register_at_fork(after_in_child=_lock._at_fork_reinit)  # type: ignore[attr-defined]


class SwitchbackProvider(AbstractProvider):
    def __init__(self, node: Node) -> None:
        super().__init__()
        self.untracked = 0
        """Calls of `track` that named no waiting request, and so recorded nothing."""
        self._node = node
        self._pinned: OrderedDict[str, Request] = OrderedDict()
        self._unfound: OrderedDict[str, Request] = OrderedDict()
        """Those that have found no flag. Most were for other providers, and must not push out the rest."""

    def get_metadata(self) -> Metadata:
        return Metadata(name="switchback")

    def resolve_boolean_details(
        self, flag_key: str, default_value: Any, evaluation_context: EvaluationContext | None = None
    ) -> FlagResolutionDetails[Any]:
        return self._resolve(flag_key, default_value, evaluation_context, (bool,))

    def resolve_string_details(
        self, flag_key: str, default_value: Any, evaluation_context: EvaluationContext | None = None
    ) -> FlagResolutionDetails[Any]:
        return self._resolve(flag_key, default_value, evaluation_context, (str,))

    def resolve_integer_details(
        self, flag_key: str, default_value: Any, evaluation_context: EvaluationContext | None = None
    ) -> FlagResolutionDetails[Any]:
        return self._resolve(flag_key, default_value, evaluation_context, (int,))

    def resolve_float_details(
        self, flag_key: str, default_value: Any, evaluation_context: EvaluationContext | None = None
    ) -> FlagResolutionDetails[Any]:
        return self._resolve(flag_key, default_value, evaluation_context, (float, int))

    def resolve_object_details(
        self, flag_key: str, default_value: Any, evaluation_context: EvaluationContext | None = None
    ) -> FlagResolutionDetails[Any]:
        return self._resolve(flag_key, default_value, evaluation_context, (dict, list))

    def track(
        self,
        tracking_event_name: str,
        evaluation_context: EvaluationContext | None = None,
        tracking_event_details: TrackingEventDetails | None = None,
    ) -> None:
        """The event is a metric, of 1 unless it has a value. So is each numeric attribute.

        The attribute `labels` is a mapping of the measurement's labels.
        """
        details = tracking_event_details or TrackingEventDetails()
        metrics: dict[str, Any] = {name: v for name, v in details.attributes.items() if _is_number(v)}
        metrics[tracking_event_name] = 1 if details.value is None else details.value
        given = details.attributes.get("labels")
        labels: dict[str, Any] = {str(k): v for k, v in given.items()} if isinstance(given, Mapping) else {}
        name = _named(evaluation_context)
        with _lock:
            request = self._pinned.pop(name, None) or self._unfound.pop(name, None)
        if request:
            self._node.open_requests.has_uncounted = True
            request.label(**labels)
            request.record(**metrics)
        elif not name and (visit := open_visit(self._node)):
            visit.label(**labels)
            visit.metrics.update(metrics)
        else:
            self.untracked += 1
            if self.untracked == 1:
                log.warning("track() recorded nothing. Pass the flag's `stamp` in its context, once.")

    def _resolve(
        self, key: str, default: Any, context: EvaluationContext | None, kinds: tuple[type, ...]
    ) -> FlagResolutionDetails[Any]:
        name, visit = _named(context), open_visit(self._node)
        named = self._pinned.get(name) or self._unfound.get(name)
        request = named or (visit.request if visit else self._node.peek())
        pin = cast(StampSet, request._pin)
        flag = find_flag(
            key, pin.stamps, pin.settings.get, lambda each: pin.arms.get(each, Arm.CONTROL.label)
        )
        if not named:
            name = "" if visit else os.urandom(12).hex()
        if name and (not named or (flag and name in self._unfound)):
            self._pin(name, request, self._pinned if flag else self._unfound)
        stamp = {STAMP: name}
        if flag is None:
            why = "no current experiment has this name or setting"
            return _error(default, ErrorCode.FLAG_NOT_FOUND, why, stamp)
        if type(flag.value) not in kinds:
            request.merge(None)  # It will run the default, whatever its stamp says.
            why = f"the value is a {type(flag.value).__name__}"
            return _error(default, ErrorCode.TYPE_MISMATCH, why, stamp)
        request.arm(flag.experiment)  # Only now has the app applied it.
        value = float(flag.value) if float in kinds else deepcopy(flag.value)
        metadata = flag.metadata | stamp
        return FlagResolutionDetails(value, reason=flag.reason, variant=flag.variant, flag_metadata=metadata)

    def _pin(self, name: str, request: Request, among: OrderedDict[str, Request]) -> None:
        with _lock:
            self._unfound.pop(name, None)
            among[name] = request
            if len(among) > MAX_PINNED:
                among.popitem(last=False)


def _is_number(value: object) -> bool:
    """As `record` takes them, with numpy's and `Decimal`."""
    return isinstance(value, SupportsFloat | SupportsIndex) and not isinstance(value, str | bytes)


def _named(context: EvaluationContext | None) -> str:
    return str(context.attributes.get(STAMP) or "") if context else ""


def _error(default: Any, code: ErrorCode, message: str, stamp: dict[str, str]) -> FlagResolutionDetails[Any]:
    return FlagResolutionDetails(default, code, message, Reason.ERROR, flag_metadata=stamp)
