"""Reads one server over and over, and notes all that it says."""

import hashlib
import json
import random
import threading
from itertools import count
from typing import Any

from .diary import Diary
from .plan import CLUSTERS, EXPERIMENTS, SECOND, Experiment, now
from .servers import Servers


def fingerprint(seal: dict[str, Any]) -> str:
    """Of every field but `late`, the only one that may change."""
    text = json.dumps({key: value for key, value in seal.items() if key != "late"}, sort_keys=True)
    return hashlib.sha256(text.encode()).hexdigest()[:12]


def prints(seals: list[dict[str, Any]]) -> dict[str, str]:
    return {f"{seal['cluster']}/{seal['block']}": fingerprint(seal) for seal in seals}


def brief(results: dict[str, Any] | None) -> dict[str, Any] | None:
    return results and {key: results[key] for key in ("effect", "low", "high", "verdict", "pairs", "seals")}


def read_story(servers: Servers, server: str, diary: Diary, experiment: Experiment, start: int) -> None:
    """The page is read first. So if the story is of an open block, the page was too."""
    block = max(0, (now() - start) // (experiment.block_s * SECOND) - random.choice((0, 1, 2, 2, 8)))
    path = f"experiments/{experiment.name}/clusters/{random.choice(CLUSTERS)}/blocks/{block}"
    page = servers.http(server, f"/v1/pages/{path}", servers.client["reader_token"])[1]
    if story := servers.get(server, path):
        diary.note("story", server=server, story=story, page_has_metric=b">value<" in page)


def keep_reading(servers: Servers, server: str, diary: Diary, start: int, stop: threading.Event) -> None:
    for turn in count():
        if stop.wait(0.5):
            return
        for experiment in EXPERIMENTS:
            base = f"experiments/{experiment.name}"
            who = {"server": server, "experiment": experiment.name}
            asked = now()
            overview = servers.get(server, f"{base}/overview") if turn % 8 == 7 else None
            results = overview["results"] if overview else servers.get(server, f"{base}/results")
            since = now()
            if (page := servers.get(server, f"{base}/blocks")) is None:
                break
            seals = prints(page["blocks"])
            earlier = {"asked": asked, "results": brief(results), "grid": overview and overview["grid"]}
            diary.note("blocks", since=since, seals=seals, whole=not page["next"], **earlier, **who)
            if schedule := servers.get(server, f"{base}/schedule"):
                digests = [version["digest"] for version in schedule["versions"]]
                diary.note(
                    "schedule", arms=schedule["arms"], horizon=schedule["horizon"], digests=digests, **who
                )
            read_story(servers, server, diary, experiment, start)
        since = now()
        if turn % 4 == 0 and (history := servers.get(server, "history")) is not None:
            diary.note("history", since=since, server=server, entries=history)
