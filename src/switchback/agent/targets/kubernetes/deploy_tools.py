"""Telling a tool that applies a whole manifest from somebody who changes one field. No I/O.

The first puts control back only because Git says so. The second means it. Whoever is not known to be the
first is taken for the second, so that treatment stays off.
"""

from switchback.agent.targets.kubernetes.ownership import MANAGER
from switchback.agent.targets.kubernetes.paths import Json

_ADVICE = {
    "argocd-controller": (
        "In Argo CD's Application, list the field under ignoreDifferences, in jqPathExpressions, "
        "and set the sync option RespectIgnoreDifferences=true."
    ),
    "kustomize-controller": (
        "Give Flux's Kustomization a drift ignore rule for the field, or annotate the object with "
        "kustomize.toolkit.fluxcd.io/reconcile=disabled until the end."
    ),
    "helm-controller": "In Flux's HelmRelease, list the field's path under spec.driftDetection.ignore.",
    "helm": "So does each upgrade, unless the chart keeps the live value with `lookup`.",
    "kubectl-client-side-apply": "So does each `kubectl apply` of the object.",
}
_FOR_OTHERS = "So does each apply of a manifest that has the field."


def explain(field: str, managers: list[Json]) -> str:
    """Empty unless each of the field's managers is such a tool."""
    names = [each.get("manager", "") for each in managers]
    is_tool = (
        name in _ADVICE or each["operation"] == "Apply" for name, each in zip(names, managers, strict=True)
    )
    if not names or MANAGER in names or not all(is_tool):
        return ""
    return f"{names[0]} has reset {field}. {_ADVICE.get(names[0], _FOR_OTHERS)}"
