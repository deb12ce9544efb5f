"""How often each verdict comes, on sound and on misleading worlds. It compares two commits on the same seeds.

Run this file from the root of either checkout:

    PYTHONPATH=. .venv/bin/python -P PATH/verdict_rates.py --first-seed 21000000
"""

import multiprocessing
import os
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from typing import Any

import click

from verification.calibration.harness import Figure, share
from verification.calibration.suites import CASES
from verification.calibration.suites.launch import Watched
from verification.calibration.suites.unseen import SOUND

SMALL = "4c-60/30"
GROUPS = {
    "sound": [
        f"sound/2%-gain/{SMALL}-14d",
        "sound/2%-gain/4c-20/5-14d",
        "sound/2%-gain-busy/40c-20/5-14d",
        "mishaps/40c-20/5-14d/2%-everything",
        *(f"unseen/{name}/4c-20/5-14d{kind}" for name in SOUND for kind in ("", "-uncounted")),
    ],
    "no effect": [f"nothing/{SMALL}-14d{kind}" for kind in ("", "-noon", "-matched")],
    "misleading": [
        *(f"misleading/{name}/{SMALL}-14d" for name in ("taken-back", "suddenly-taken-back", "late-step")),
        *(f"misleading/5%-gain-with-rare-stalls/{SMALL}-{days}d" for days in (14, 7)),
        *(f"leak/{name}/{SMALL}-14d" for name in ("sudden", "steady")),
    ],
}


def _score(outcomes: Sequence[Any]) -> list[Figure]:
    """An outcome that is not `Watched` has one look at a gain, and begins with its verdict."""
    last = [each.verdicts[-1] if isinstance(each, Watched) else each[0] for each in outcomes]
    wrong = (
        any(each.wrong) if isinstance(each, Watched) else each[0] in ("worse", "harmful") for each in outcomes
    )
    ends = (Figure(name, last.count(name) / len(last)) for name in ("withheld", "better", "worse"))
    return [*ends, Figure("wrong at any look", share(wrong))]


def _line(name: str, values: Sequence[float]) -> str:
    return f"{name:56}" + "".join(f"{value:10.1%}" for value in values)


@click.command()
@click.argument("words", nargs=-1)
@click.option("--seeds", default=100, show_default=True)
@click.option("--first-seed", default=0, show_default=True)
@click.option("--jobs", default=6, show_default=True)
def main(words: tuple[str, ...], seeds: int, first_seed: int, jobs: int) -> None:
    """With WORDS, run only the cases whose names contain one of them."""
    os.environ["OMP_NUM_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Read by each new process.
    cases = {case.name: replace(case, score=_score) for case in CASES}
    click.echo(f"{'':56}" + "".join(f"{name:>10}" for name in ("withheld", "better", "worse", "wrong")))
    with ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn")) as pool:
        for group, names in GROUPS.items():
            rows = []
            for name in (name for name in names if not words or any(word in name for word in words)):
                figures = cases[name].figures(range(first_seed, first_seed + seeds), pool.map)
                rows.append([figure.value for figure in figures])
                click.echo(_line(name, rows[-1]))
            if rows:
                click.echo(
                    _line(f"ALL: {group}", [sum(each) / len(rows) for each in zip(*rows, strict=True)])
                )


if __name__ == "__main__":
    main()
