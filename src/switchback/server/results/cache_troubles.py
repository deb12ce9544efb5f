"""What `status` and the fleet's page say about the caches that need attention."""

import shlex
from collections.abc import Iterable
from typing import get_args

from switchback.ledger.caches import CacheTrouble
from switchback.server.results.owners import SelfReport
from switchback.wire.vouch import Trouble

_HARMLESS_NOW = "no_agent", "down"
_WORDS = {
    "left_on_treatment": "MAY BE LEFT ON TREATMENT",
    "differs_from_control": "differs from control",
    "unconfirmed": "is unconfirmed",
    "no_agent": "will exclude its cluster from an experiment",
    "down": "is down",
}


def troubles_of(reports: Iterable[SelfReport]) -> list[CacheTrouble]:
    """The worst come first."""
    rank = get_args(Trouble).index
    troubles = {each for report in reports for each in report.caches}
    return sorted(troubles, key=lambda each: (rank(each.trouble), each.cluster, each.cache))


def cache_problems(reports: Iterable[SelfReport]) -> list[str]:
    return [_sentences(each) for each in troubles_of(reports) if each.trouble not in _HARMLESS_NOW]


def cache_notes(reports: Iterable[SelfReport]) -> list[str]:
    return [_sentences(each) for each in troubles_of(reports) if each.trouble in _HARMLESS_NOW]


def _sentences(each: CacheTrouble) -> str:
    sentences = [f"The cache {each.cache} of {each.cluster} {_WORDS[each.trouble]}.", each.detail]
    if not each.has_agent:
        retire = shlex.join(
            ["switchback", "agent", "--cluster", each.cluster, "--name", each.cache, "--retire"]
        )
        effect = ", which restores control" if each.trouble == "left_on_treatment" else ""
        sentences.append(f"No agent is connected. Start one with that name{effect}.")
        sentences.append(f"If the cache is gone for good, run `{retire}`.")
    return " ".join(filter(None, sentences))
