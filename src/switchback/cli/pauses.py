"""`pause` and `resume`."""

import click
import msgspec

from switchback.api.pauses import LONGEST_US, PartialPause, Paused, PauseRequest, Resumed, ResumeRequest
from switchback.cli.after_halt import NODE_SWITCH, await_receipts, stop_token
from switchback.cli.client import Client, NoServerError, decode_answer, segment
from switchback.cli.options import read_duration_us
from switchback.cli.output import clean, itemized, json_option, note, print_json, say
from switchback.errors import InputError, SwitchbackError, UnavailableError
from switchback.schedule.changes import halt_reason
from switchback.schedule.views import Summary
from switchback.wording.format import listed
from switchback.wording.states import phase_of, standing

_PATIENCE_S = 2
"""A server that has no quorum holds the pause from the first try, and commits it by itself."""


@click.command()
@click.argument("name", required=False)
@click.option("--all", "everything", is_flag=True, help="Every experiment.")
@click.option(
    "--cluster",
    "clusters",
    multiple=True,
    metavar="PATTERN",
    help="Only on these, such as 'eu-*'. May be repeated.",
)
@click.option(
    "--for", "for_us", callback=read_duration_us, metavar="TIME", help="Resume by itself after so long."
)
@click.option("--reason", default="", metavar="TEXT", help="Why, for the history and the results.")
@json_option
def pause(
    name: str | None,
    everything: bool,
    clusters: tuple[str, ...],
    for_us: int | None,
    reason: str,
    as_json: bool,
) -> None:
    """Put nodes on control for now, and wait until they confirm it. `resume` lifts that."""
    if (name and everything) or not (name or everything or clusters):
        raise InputError("Say what to pause: an experiment's NAME, --all, or --cluster PATTERN.")
    if for_us is not None and not 0 < for_us <= LONGEST_US:
        raise InputError("--for must be more than 0, and at most a year.")
    client = Client(patience_s=_PATIENCE_S)
    token, body = stop_token(client), PauseRequest(halt_reason(reason), clusters, for_us)
    path = f"/v1/experiments/{segment(name)}/pause" if name else "/v1/pause"
    holding: dict[str, PartialPause] = {}
    try:
        paused = client.call("POST", path, body, type=Paused, token=token, urgent=True)
        names = [each.name for each in paused.experiments]
    except NoServerError as error:
        answers = {server: decode_answer(answer, PartialPause) for server, answer in error.answers.items()}
        if not (holding := {server: answer for server, answer in answers.items() if answer.pause}):
            raise UnavailableError(f"{error}\n{NODE_SWITCH}") from error
        beyond = sorted({each for answer in holding.values() for each in answer.beyond_token})
        paused = Paused(next(iter(holding.values())).pause, [], beyond_token=beyond)
        names = sorted({each for answer in holding.values() for each in answer.experiments})
        lines = [f"{server}: {answer.error}" for server, answer in holding.items()]
        note(itemized(f"The pause of {listed(names)} is not committed yet.", lines))
    if clusters and not names:
        raise InputError(f"No experiment is running on {listed(clusters)}, so nothing was paused.")
    for each in [] if as_json else paused.experiments:
        say(f"{_state(each)} {paused.costs.get(each.name, '')}".strip())
    exposures = await_receipts(client, names, token, paused.pause, clusters, with_ended=not name).exposures
    if as_json:
        print_json(msgspec.structs.asdict(paused) | {"servers": holding, "exposures": exposures})
    stuck = list(dict.fromkeys(f"{name}: {each.text}" for name, its in exposures.items() for each in its))
    stuck += [
        f"{each}: It goes on in clusters that this credential does not cover. Ask an admin, or `halt` it."
        for each in paused.beyond_token
    ]
    if holding and not any(each.synced for each in holding.values()):
        stuck.append("No server could write the pause to its disk, so a restart would end it.")
    if stuck:
        title = f"{listed(names)} is paused, but some of it MAY STILL BE ON TREATMENT."
        if any(its and each not in names for each, its in exposures.items()):
            title = f"{listed(names)} is paused" if names else "No experiment is running or waiting"
            title += ", but what is named here MAY STILL BE ON TREATMENT."
        raise SwitchbackError(f"{itemized(title, stuck)}\n{NODE_SWITCH}")
    if not as_json:
        say("All that was paused is on control." if names else "No experiment is running or waiting.")


@click.command()
@click.argument("name", required=False)
@click.option(
    "--all", "everything", is_flag=True, help="Every paused experiment, unless a restore stopped it."
)
@json_option
def resume(name: str | None, everything: bool, as_json: bool) -> None:
    """Lift an experiment's pauses, or the stop that a restore made."""
    if bool(name) == everything:
        raise InputError("Say what to resume: an experiment's NAME, or --all.")
    path = f"/v1/experiments/{segment(name)}/resume" if name else "/v1/resume"
    resumed = Client().post(path, ResumeRequest(), type=Resumed)
    if as_json:
        print_json(resumed)
    elif resumed.experiments:
        say(
            "\n".join(
                [*(f"Resumed {_state(each)}" for each in resumed.experiments), *map(clean, resumed.notes)]
            )
        )
    elif name and not resumed.refused:
        summary = Client().get(f"/v1/experiments/{name}", type=Summary)
        say(f"Nothing changed, since it was not paused. {_state(summary)}")
    elif not resumed.refused:
        say("No experiment is paused.")
    if resumed.refused:
        raise InputError(itemized("Some experiments stay paused.", resumed.refused))


def _state(summary: Summary) -> str:
    return clean(f"{summary.name}: {standing(summary, phase_of(summary, all_sealed=True))}")


COMMANDS = [pause, resume]
