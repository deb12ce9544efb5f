import json
import subprocess
import sys
from collections import Counter, defaultdict
from itertools import compress, product
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest
from click.testing import CliRunner

from switchback.cli.main import main
from tests.agent.rig import ROOT
from verification.harness.margins import Limit

LOOKUPS, METRICS = 40, ("metrics.latency_ms", "metrics.hit")
KEPT_MS = 3950, 6050
"""From the washout's end to the block's, with some room for a pod's clock."""
COPIES_DIFFER = 0.025
"""In hit rate. The flipped copy's effect is not quite the other two's: see journal/valkey-example.md."""


def table(path):
    return pyarrow.parquet.read_table(path).flatten().to_pylist()


def take_searches(rows, answers):
    """Remove and return the first answers in a row that add up to one scrape's rows, with all before them."""
    took_ms, hits = ([row[name] for row in rows if row[name] is not None] for name in METRICS)
    assert len(hits) == LOOKUPS * len(took_ms), rows
    for start in range(len(answers) - len(took_ms) + 1):
        found = answers[start : (end := start + len(took_ms))]
        sums = [sum(each[field] for each in found) for field in ("took_s", "hits")]
        if sums == pytest.approx([sum(took_ms) / 1000, sum(hits)], abs=1e-9):
            del answers[:end]
            return found
    pytest.fail(f"No searches in the kept window add up to {rows}")


def counted_searches(export, seals):
    """By block, the service's own answers to the searches that count. And the blocks that may be left out."""
    answers = json.loads((export / "answers.json").read_text())
    starts_ms = {block: 1000 * seal["start_time"].timestamp() for block, seal in seals.items()}
    scrapes, counted, excluded = defaultdict(lambda: defaultdict(list)), defaultdict(list), Counter()
    rows = table(export / "raw/eviction@cache-01.parquet")
    suspended = {row["block"] for row in rows if row["stamp_status"] == "suspended"}
    for row in rows:
        if row["tally"] == "included":
            scrapes[row["block"], row["node"].split("/")[2]][row["time"]].append(row)
        elif row["tally"] == "excluded":
            excluded[row["block"]] += 1000 * row["time"].timestamp() - starts_ms[row["block"]] > KEPT_MS[0]
    for (block, pod), by_time in scrapes.items():
        kept = [each for each in answers[pod] if KEPT_MS[0] < each["at_ms"] - starts_ms[block] < KEPT_MS[1]]
        kept.sort(key=lambda each: each["at_ms"])
        for time in sorted(by_time):
            counted[block] += take_searches(by_time[time], kept)
    much_excluded = {block for block, seal in seals.items() if 3 * excluded[block] > seal["included"]}
    return dict(counted), much_excluded | suspended


def recounted_effects(export):
    """On hits and on latency, for each choice of the pairs that may be left out."""
    seals = {seal["block"]: seal for seal in table(export / "sealed/eviction@cache-01.parquet")}
    counted, doubtful = counted_searches(export, seals)
    pairs, choices = [], []
    for pair in ({block, block + 1} for block in sorted(counted) if block % 2 == 0 and block + 1 in counted):
        values = {
            seals[block]["arm"]: [(each["hits"] / LOOKUPS, 1000 * each["took_s"]) for each in counted[block]]
            for block in pair
        }
        pairs.append((np.array(values["control"]), np.array(values["treatment"])))
        choices.append((True, False) if pair & doubtful else (True,))
    return [effect_of([*compress(pairs, taken)]) for taken in product(*choices) if any(taken)]


def effect_of(pairs):
    """By the manual's formula."""
    halfway = np.array([(control.mean(0) + treatment.mean(0)) / 2 for control, treatment in pairs])
    beside = np.pad(halfway, ((1, 1), (0, 0)), "reflect")
    totals = [
        2 * ((treatment - level).sum(0) - (control - level).sum(0))
        for (control, treatment), level in zip(pairs, (beside[:-2] + beside[2:]) / 2, strict=True)
    ]
    return (np.sum(totals, 0) / sum(len(block) for pair in pairs for block in pair)).tolist()


def test_lru_against_lfu_agrees_with_the_service_s_answers_and_with_servers_that_never_flip(tmp_path):
    """The last limit is about seven deviations, with the noise of the copies that never flip."""
    command = [sys.executable, ROOT / "examples/valkey/run.py", "--short", "--json", "--export", tmp_path]
    report = json.loads(printed := subprocess.check_output(command, text=True))
    assert report["audit_ok"] and report["cache_unconfirmed"] > 0, printed
    assert report["estimates"].keys() == {"hit", "latency_ms"}, printed
    assert all(None not in estimate.values() for estimate in report["estimates"].values()), printed
    hit, latency = report["estimates"]["hit"], report["estimates"]["latency_ms"]
    assert pytest.approx([hit["effect"], latency["effect"]]) in recounted_effects(tmp_path), printed
    assert hit["truth"] > 0 and hit["effect"] > 0, printed
    assert abs(hit["effect"] - hit["truth"]) < Limit(COPIES_DIFFER + hit["high"] - hit["low"]), printed


def test_the_best_of_three_policies_wins_though_a_server_is_killed():
    """Nothing but a sign of carry-over may keep it from shipping. Only one beyond chance fails a check.

    That is 6 runs in 10,000. A lesser one widens the bound on a launch, and the next test judges that.
    """
    command = [sys.executable, ROOT / "examples/valkey/candidates.py", "--short", "--json"]
    report = json.loads(printed := subprocess.check_output(command, text=True))
    assert report["winner"] == report["true_winner"] and not report["failed"], printed
    assert report["likeliest"]["low"] > 0, printed
    is_held_back = report["verdict"] == "undecided" and report["launch"]["low"] <= 0
    assert report["verdict"] == "better" or is_held_back, printed
    assert abs(report["effect"] - report["truth"][report["winner"]]) < Limit(COPIES_DIFFER), printed


def test_a_recorded_run_of_that_winner_ships():
    """The file has the sealed slices of the winner's own blocks, from `candidates.py --short`."""
    times = "--block", "4s", "--washout-slices", "6", "--settles-within", "2s"
    file = str(Path(__file__).with_name("recorded_winner.csv"))
    done = CliRunner().invoke(main, ["analyze", file, *times, "--better", "higher", "--json"])
    found = json.loads(done.stdout)
    assert found["verdict"] == "better" and found["low"] > found["effect"] / 2
    checks = {each["name"]: (each["status"], each["bears"]) for each in found["metrics"][0]["checks"]}
    assert {checks[name] for name in ("carry_over", "previous_arm", "long_holds")} == {("passed", False)}
