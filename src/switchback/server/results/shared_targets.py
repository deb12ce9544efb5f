"""An experiment that changes a shared target must flip all of its clusters together.

If it flipped them apart, no arm could be applied. If it left one out, that cluster would get treatment with
nothing to measure its harm. The owners say which targets are shared, also while their agents are away.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from switchback.schedule import rules
from switchback.schedule.experiment import Experiment
from switchback.schedule.groups import in_one_group
from switchback.server.catalog.scope import Scope
from switchback.server.results.owners import SelfReport
from switchback.wording.format import listed


def busy_clusters(reports: Sequence[SelfReport]) -> set[str]:
    return {shard.cluster for report in reports for shard in report.traffic if shard.measurements_per_s}


def flipping_together(
    experiment: Experiment, is_coin_named: bool, reports: Sequence[SelfReport]
) -> Experiment:
    """With the fleet's coin, if it changes a target that no group holds. Refuses one that says otherwise."""
    busy = busy_clusters(reports)
    for target in (each for report in reports for each in report.shared_targets):
        changed = sorted({*target.sharing.settings} & {*experiment.changed_settings})
        if not (changed and target.cluster in experiment.weights):
            continue
        pattern = target.sharing.pattern
        shares = f"the clusters {pattern} share {target.name}, whose {listed(changed)} this would change"
        if left_out := sorted(filter(Scope((pattern,)).covers, busy - experiment.weights.keys())):
            raise rules.refuse(
                "clusters", f"{shares}. Add {listed(left_out)}, or nothing would measure there."
            )
        if in_one_group(experiment.groups, filter(Scope((pattern,)).covers, experiment.weights)):
            continue
        if experiment.groups:
            raise rules.refuse("groups", f"{shares}. Put them in one group.")
        if is_coin_named and experiment.coin != "fleet":
            raise rules.refuse(
                "coin", f'{shares}. They must flip together, so write "fleet", or leave it out.'
            )
        experiment = replace(experiment, coin="fleet")
    return experiment
