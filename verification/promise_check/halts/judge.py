"""Judges the trials in a diary. Each check yields what it finds broken in one."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from verification.promise_check.diary import Diary, Event
from verification.promise_check.plan import SECOND

NO_FAULTS = {"healthy", "deployed"}


def true_halts(trial: Event) -> Iterator[str]:
    """2. Once `halt` has exited with 0, nothing is on treatment, and nothing returns to it"""
    halt, last = trial["halts"][-1], trial["last_treated"]
    if halt["code"] == 0 and last and last[0] > halt["at"]:
        yield f"{last[1]} had treatment {(last[0] - halt['at']) / SECOND:.2f} s after the exit"


def true_arms(trial: Event) -> Iterator[str]:
    """1. Every included row was served by its block's arm"""
    if wrong := [(at - trial["start"]) / SECOND for at, arm, served in trial["included"] if arm != served]:
        yield f"{len(wrong)} of {len(trial['included'])} were not: {min(wrong):.3f} to {max(wrong):.3f} s"


def halts_end(trial: Event) -> Iterator[str]:
    """A halt is confirmed once its fault has healed, and at the first try if there was none"""
    halts = trial["halts"]
    is_healthy = {fault["what"] for fault in trial["faults"]} <= NO_FAULTS and not trial["servers_failed"]
    if (halt := halts[0 if is_healthy else -1])["code"]:
        yield halt["said"].strip()


def treatment_returns(trial: Event) -> Iterator[str]:
    """Treatment runs at first, and again after a fault"""
    if not all(fault["treated"] for fault in trial["faults"]):
        yield "it was not seen"


CHECKS = (true_halts, true_arms, halts_end, treatment_returns)


def load(folder: Path) -> tuple[list[Event], list[str]]:
    """The trials, and the errors of those that could not be made."""
    events = Diary(folder).read()
    trials, faults, errors = ([e for e in events if e["kind"] == k] for k in ("trial", "fault", "error"))
    for trial in trials:
        halt = trial["halts"][0]
        trial["servers_failed"] = any(f["since"] < halt["at"] and halt["since"] < f["at"] for f in faults)
    return trials, [error["text"] for error in errors]


def story(trial: Event) -> str:
    def span(event: Event) -> str:
        return " to ".join(f"{(event[key] - trial['start']) / SECOND:.1f}" for key in ("since", "at"))

    steps = [f"{fault['what']} {span(fault)}" for fault in trial["faults"]]
    steps.append("halt " + span(trial["halts"][0] | {"at": trial["halts"][-1]["at"]}))
    return f"{trial['name']}, {trial['subject']} {trial['traits']}, {', '.join(steps)}"


def findings(trials: list[Event]) -> dict[str, list[str]]:
    return {
        check.__name__: [f"{story(trial)}: {found}" for trial in trials for found in check(trial)]
        for check in CHECKS
    }


def report(folder: Path) -> bool:
    trials, errors = load(folder)
    codes = Counter(halt["code"] for trial in trials for halt in trial["halts"])
    met = sum(bool(t["last_treated"]) and t["last_treated"][0] > t["halts"][0]["since"] for t in trials)
    print(f"{len(trials)} halts, of which {met} met treatment. Exits, with repeats: {dict(codes)}")
    print("Included:", dict(Counter(arm for trial in trials for _, arm, _ in trial["included"])))
    print("Excluded:", dict(sum((Counter(trial["excluded"]) for trial in trials), Counter[str]())))
    found = findings(trials)
    for check in CHECKS:
        print("BROKEN" if found[check.__name__] else "kept  ", check.__doc__)
        for finding in found[check.__name__]:
            print("       ", finding)
    for error in errors:
        print("FAILED", error)
    return bool(trials) and not errors and not any(found.values())
