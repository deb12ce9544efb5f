"""The check of halts at toy size, with the cases that 0.6.0 got wrong. A halt's speed is not judged."""

from verification.harness import sandbox
from verification.promise_check.halts import judge

CASES = [
    "sentinel/healthy/first=cache_deaf/lasts=long",
    "slow_rollout/healthy/first=healthy/prints=old/halt_within_s=0",
    "valkey/container_killed/first=agent_killed",
    "on_flip/healthy/first=healthy/lasts=medium/forks=idle",
    "cache/all_stall/first=unheard/forks=workers",
    "arms/deaf/first=healthy/forks=never/halt_within_s=0/lease=30s",
]
USUAL = "lasts=short", "heals=late"


def test_halts_and_arms_are_true_and_a_lie_about_either_is_noticed(tmp_path):
    cases = ("/".join([*words[:2], *USUAL, *words[2:]]) for words in (case.split("/") for case in CASES))
    seed, servers = 1, 1
    sandbox.run("verification.promise_check.halts.play", tmp_path, seed, servers, len(CASES), *cases)
    judge.report(tmp_path)
    trials, errors = judge.load(tmp_path)
    assert (len(trials), errors) == (len(CASES), [])
    for trial in trials:
        assert [*judge.true_halts(trial), *judge.true_arms(trial), *judge.treatment_returns(trial)] == []
        assert (halt := trial["halts"][-1])["code"] == 0
        assert any(judge.true_halts(trial | {"last_treated": (halt["at"] + 1, "a lie")}))
        assert any(judge.true_arms(trial | {"included": [(0, "control", "treatment")]}))
    assert {arm for trial in trials for _, arm, _ in trial["included"]} == {"control", "treatment"}
