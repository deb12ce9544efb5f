"""Telling a tool that applies a whole manifest from somebody who changes one field. No I/O.

The first puts control back only because Git says so. The second means it. Whoever is not known to be the
first is taken for the second, so that treatment stays off.
"""

from switchback.agent.targets.kubernetes.paths import MANAGER, Json

_ADVICE = {
    "argocd-controller": (
        f"In Argo CD's Application, give it ignoreDifferences with managedFieldsManagers: [{MANAGER}], "
        "and set the sync option RespectIgnoreDifferences=true."
    ),
    "kustomize-controller": (
        "Give Flux's Kustomization a drift ignore rule for the field, or annotate the object with "
        "kustomize.toolkit.fluxcd.io/reconcile=disabled until the end."
    ),
    "helm-controller": "In Flux's HelmRelease, list the field's path under spec.driftDetection.ignore.",
    "helm": "Leave the release alone until the end, or have its chart keep the live value with `lookup`.",
    "kubectl-client-side-apply": "Leave the object out of `kubectl apply` until the end.",
}
_FOR_OTHERS = "Have it apply without --force-conflicts, or leave the object out until the end."


def explain(field: str, managers: list[Json]) -> str:
    """Empty unless each of the field's managers is such a tool."""
    names = [each.get("manager", "") for each in managers]
    is_tool = (
        name in _ADVICE or each["operation"] == "Apply" for name, each in zip(names, managers, strict=True)
    )
    if not names or MANAGER in names or not all(is_tool):
        return ""
    return f"{names[0]} has reset {field}. {_ADVICE.get(names[0], _FOR_OTHERS)}"
