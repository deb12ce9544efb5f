"""`create`, `edit`, `halt`, `list` and `schedule`."""

import os
import secrets
from typing import BinaryIO
from urllib.parse import urlencode

import click
import msgspec

from switchback.analysis.report import MIN_PAIRS
from switchback.cli.after_halt import (
    NODE_SWITCH,
    passed_over,
    refuse_if_left,
    refuse_if_stuck,
    still_exposed,
    stop_token,
)
from switchback.cli.check import Findings, check_fleet
from switchback.cli.client import Client, NoServerError, decode_answer, segment
from switchback.cli.options import clusters_option
from switchback.cli.output import clean, itemized, json_option, note, print_json, print_table, say
from switchback.config import CONFIG_VARIABLE
from switchback.errors import InputError, NotFoundError, SwitchbackError, UnavailableError
from switchback.schedule import rules
from switchback.schedule.candidates import opened
from switchback.schedule.changes import Change, halt_reason
from switchback.schedule.durations import format_duration, format_instant, format_second
from switchback.schedule.experiment import Experiment
from switchback.schedule.files import MAX_FILE_BYTES, ExperimentFile, parse_experiment
from switchback.schedule.versions import Version
from switchback.schedule.views import Listing, PartialHalt, ScheduleView, Summary
from switchback.wording.candidates import describe_screen
from switchback.wording.disk import outlook
from switchback.wording.states import LABELS, pause_sentence, phase_of, standing

BAND_BLOCKS = 60
GROUP_BLOCKS = 10
DEFAULT_ROWS = 40
_FILE_FIELDS = {"weights": "clusters", "blocks": "duration", "control": "arms", "treatment": "arms"}

file_argument = click.argument("file", type=click.File("rb"))
force_option = click.option("--force", is_flag=True, help="Go ahead even if the disks are forecast to fill.")


@click.command()
@file_argument
@click.option("--check", is_flag=True, help="Only check the file, its metrics and who would apply it.")
@click.option("--caches", is_flag=True, help="With --check, insist that agents drive it in every cluster.")
@click.option("--offline", is_flag=True, help="With --check, check the file alone, and ask no server.")
@force_option
@json_option
def create(file: BinaryIO, check: bool, caches: bool, offline: bool, force: bool, as_json: bool) -> None:
    """Create an experiment from a TOML file, or from standard input with -."""
    read = _read(file)
    experiment = read.experiment
    if (caches or offline) and not check:
        raise InputError(f"--{'caches' if caches else 'offline'} only checks, so it needs --check.")
    if caches and offline:
        raise InputError("--caches asks the agents, so it cannot go with --offline.")
    if check:
        experiment = _checked(experiment, file)
        return _show_check(experiment, read.starts_now, _findings(experiment, caches, offline), as_json)
    _show_change(_submit("/v1/experiments", read, file, force), read, as_json)


@click.command()
@file_argument
@force_option
@json_option
def edit(file: BinaryIO, force: bool, as_json: bool) -> None:
    """Give an experiment a new version, from its first block that is not frozen. FILE is the whole file."""
    read = _read(file)
    _show_change(_submit(f"{_path(read)}/edit", read, file, force), read, as_json)


@click.command()
@file_argument
@click.option("--no-check", is_flag=True, help="Create it even if `create --check` finds a problem.")
@force_option
@json_option
def apply(file: BinaryIO, no_check: bool, force: bool, as_json: bool) -> None:
    """Create the experiment in FILE, or edit it if it exists. It is safe to repeat.

    A new experiment must pass `create --check`.
    """
    read = _read(file)
    if not no_check and not _exists(read):
        found = check_fleet(_checked(read.experiment, file), Client(), needs_caches=False)
        # A racing `apply` may have started it meanwhile, and its agents are then off control.
        if found.problems and not _exists(read):
            raise SwitchbackError(itemized(f"{read.experiment.name} cannot run yet.", found.problems))
        for title, lines in ("Warnings:", found.warnings), ("Not checked:", found.unchecked):
            if lines:
                note(itemized(title, lines))
    _show_change(_submit(f"{_path(read)}/apply", read, file, force), read, as_json)
    if not as_json and (summary := Client().get(_path(read), type=Summary)).state not in (
        "waiting",
        "running",
    ):
        say(f"{_state(summary)} To run it again, give it a new name.")


def _checked(experiment: Experiment, file: BinaryIO) -> Experiment:
    """As a server would store it, if it passes the rules that need no server."""
    try:
        rules.check_sealing_rate(experiment)
        rules.check_counters(experiment)
        experiment = rules.with_like_arms(experiment)
        opened(experiment)
    except InputError as error:
        raise InputError(f"{file.name}: {error}") from error
    return experiment


def _exists(read: ExperimentFile) -> bool:
    try:
        Client().get(_path(read))
    except NotFoundError:
        return False
    return True


def _path(read: ExperimentFile) -> str:
    return f"/v1/experiments/{segment(read.experiment.name)}"


def _show_change(change: Change, read: ExperimentFile, as_json: bool) -> None:
    when = f"block {change.first_block}, at {format_instant(change.effective_us)}"
    if as_json:
        print_json(change)
    elif change.webhook_changed and not change.changed:
        say(f"The webhook of {change.name} is {'set' if read.webhook else 'removed'}, from now on.")
    elif not change.changed:
        say(f"Nothing changed: version {change.version} of {change.name} already says this, from {when}.")
    elif change.version == 1:
        stored = msgspec.structs.replace(read.experiment, start_us=change.effective_us)
        say(f"Created {change.name}: {_describe(opened(stored.newly_laid_out()))}")
        if change.disk:
            say(outlook(change.disk))
    elif change.first_block == change.blocks:
        say(f"Version {change.version} of {change.name} takes effect by ending it before {when}.")
    else:
        say(f"Version {change.version} of {change.name} takes effect from {when}.")
    if change.paused and not as_json:
        say(clean(f"It adds a paused cluster, which stays on control. {pause_sentence(change.paused)}"))


@click.command()
@click.argument("name")
@click.option("--reason", default="", metavar="TEXT", help="Why, for the history, the page and the webhook.")
@json_option
def halt(name: str, reason: str, as_json: bool) -> None:
    """Put an experiment's nodes on control, and wait until they confirm it. This is final."""
    client = Client()
    token = stop_token(client)
    query = "?" + urlencode({"reason": halt_reason(reason)}, errors="replace")
    try:
        summary = client.call(
            "POST", f"/v1/experiments/{segment(name)}/halt{query}", type=Summary, token=token, urgent=True
        )
    except NoServerError as error:
        answers = {server: decode_answer(body, PartialHalt) for server, body in error.answers.items()}
        if not (holding := {server: answer for server, answer in answers.items() if answer.partial}):
            raise UnavailableError(f"{error}\n{NODE_SWITCH}") from error
        if as_json:
            print_json({"name": name, "state": "partial", "servers": holding})
        raise UnavailableError(
            f"The halt of {name} is partial, because the servers have no quorum."
            + "".join(f"\n  {server}: {answer.error}" for server, answer in holding.items())
            + "\nIt is committed by itself when a quorum is back. Other nodes go on until then, "
            f"or until their `lease` ends. {NODE_SWITCH}"
        ) from error
    except InputError as refusal:
        refuse_if_left(client, name, token, refusal)
        raise
    if not as_json:
        say(f"{summary.name}: {_state(summary)}")
    exposures = still_exposed(client, name, token)
    if as_json:
        told = {"exposures": exposures, "passed_over": passed_over(client, name, token)}
        print_json(msgspec.structs.asdict(summary) | told)
    refuse_if_stuck(name, exposures)


@click.command("list")
@json_option
def list_experiments(as_json: bool) -> None:
    """List the experiments."""
    listing = Client().get("/v1/experiments", type=Listing)
    for key, problem in listing.broken.items():
        note(clean(f"Warning: {key} cannot be used: {problem}"))
    if as_json:
        print_json(listing.experiments)
    elif not listing.experiments:
        say("There are no experiments. `switchback create FILE` makes one.")
    else:
        print_table(
            ("NAME", "STATE", "VERSION", "CLUSTERS", "BLOCK", "BLOCKS", "START", "END"),
            (
                (
                    *(
                        one.name,
                        LABELS[phase_of(one, all_sealed=True)].lower(),
                        one.version,
                        one.clusters,
                        format_duration(one.block_us),
                        one.blocks,
                    ),
                    *(format_instant(one.start_us), format_instant(one.end_us)),
                )
                for one in listing.experiments
            ),
        )
        for one in (each for each in listing.experiments if each.paused):
            say(clean(f"{one.name}: {pause_sentence(one.paused)}"))


@click.command()
@click.argument("name")
@clusters_option
@click.option("--from", "first_block", type=click.IntRange(0), help="The first block to show.")
@click.option("--blocks", "count", type=click.IntRange(1), help="How many blocks to show.")
@click.option("--all", "everything", is_flag=True, help="Every cluster and block, as --json gives.")
@json_option
def schedule(
    name: str,
    clusters: tuple[str, ...],
    first_block: int | None,
    count: int | None,
    everything: bool,
    as_json: bool,
) -> None:
    """Show an experiment's versions, its frozen horizon, and each cluster's arm by block."""
    view = Client().get(
        f"/v1/experiments/{segment(name)}/schedule",
        type=ScheduleView,
        cluster=clusters,
        first_block=first_block,
        blocks=count if count or everything or as_json else BAND_BLOCKS,
    )
    if as_json:
        print_json(view)
        return
    say(f"{view.name}: {_describe(view.versions[-1].experiment)}\n{_state(view)}\n{_horizon(view)}\n")
    print_table(
        ("VERSION", "FROM BLOCK", "WRITTEN", "BY", "DIGEST", "CHANGED"),
        (_version_row(view, version) for version in view.versions),
    )
    _print_arms(view, list(view.arms)[: None if everything or clusters else DEFAULT_ROWS])


def _read(file: BinaryIO) -> ExperimentFile:
    read = parse_experiment(file.read(MAX_FILE_BYTES + 1), file.name)
    experiment, notes = read.experiment, read.notes
    if experiment.blocks < 2 * MIN_PAIRS:
        notes.append(
            f"Results need {MIN_PAIRS} pairs of blocks, and this has {experiment.blocks // 2}. Make "
            f"`duration` at least {format_duration(2 * MIN_PAIRS * experiment.block_us)}, or shorten `block`."
        )
    for text in notes:
        note(clean(f"Note: {file.name}: {text}"))
    return read


def _findings(experiment: Experiment, needs_caches: bool, offline: bool) -> Findings:
    """A file can be checked where no server can be asked, and the answer then says so."""
    if needs_caches:
        return check_fleet(experiment, Client(), needs_caches=True)
    why = "of --offline" if offline else f"{CONFIG_VARIABLE} is not set"
    if os.environ.get(CONFIG_VARIABLE) and not offline:
        try:
            return check_fleet(experiment, Client(patience_s=2), needs_caches=False)
        except SwitchbackError as error:
            why = "the servers could not be asked: " + str(error).partition("\n")[0].rstrip(".")
    return Findings(unchecked=[f"What its metrics read, and who would apply its settings, because {why}."])


def _fields(experiment: Experiment, starts_now: bool) -> dict[str, object]:
    return {**msgspec.to_builtins(experiment), **({"start_us": None} if starts_now else {})}


def _show_check(experiment: Experiment, starts_now: bool, found: Findings, as_json: bool) -> None:
    """The JSON is the experiment alone, since scripts pass it on to the API."""
    if as_json:
        print_json(_fields(experiment, starts_now))
    else:
        say(f"{experiment.name} is valid: {_describe(opened(experiment.newly_laid_out()))}")
    for title, lines in (
        ("Its metrics read now:", [f"{each.name}: {each.text}" for each in found.metrics]),
        ("Its settings:", [f"{each.name}: {each.text}" for each in found.settings]),
        ("Warnings:", found.warnings),
        ("Not checked:", found.unchecked),
    ):
        if lines:
            (note if as_json else say)("\n" + itemized(title, lines))
    if found.problems:
        raise SwitchbackError(itemized(f"{experiment.name} cannot run yet.", found.problems))


def _submit(path: str, read: ExperimentFile, file: BinaryIO, force: bool) -> Change:
    client = Client()
    fields = _fields(read.experiment, read.starts_now)
    if not read.names_coin:
        del fields["coin"]
    body = {"experiment": fields, "request": secrets.token_hex(16), "webhook": read.webhook}
    try:
        return client.post(path, body | ({"force": True} if force else {}), type=Change)
    except NotFoundError as error:
        raise NotFoundError(f"{file.name}: {error} To make a new one, use `switchback create`.") from error
    except InputError as error:
        raise InputError(f"{file.name}: {error}") from error


def _describe(experiment: Experiment) -> str:
    clusters, hold_blocks = (
        len(experiment.weights),
        max((r.hold for r in experiment.design.rounds()), default=0),
    )
    holds = (
        f"long holds of up to {format_duration(hold_blocks * experiment.block_us)}"
        if hold_blocks
        else "no long holds"
    )
    keep_us = experiment.keep_raw_us
    raw = f"\nIts raw measurements are deleted after {format_duration(keep_us)}." if keep_us else ""
    return (
        f"{clusters:,} cluster{'s' * (clusters != 1)}, {experiment.blocks:,} blocks of "
        f"{format_duration(experiment.block_us)} with a washout of {format_duration(experiment.washout_us)}, "
        f"{experiment.coin} coin, {holds},\n"
        f"from {format_instant(experiment.start_us)} to {format_instant(experiment.end_us)}.{raw}"
        f"\n{describe_screen(experiment)}"
    ).rstrip()


def _state(summary: Summary) -> str:
    return clean(standing(summary, phase_of(summary, all_sealed=True)))


def _horizon(view: ScheduleView) -> str:
    if view.loss:
        return "The blocks that its backup had not sealed are lost."
    if view.halted_us is not None:
        return f"Its first {view.blocks:,} blocks are sealed as usual, and no others."
    if view.horizon == view.blocks:
        return "Every block is frozen."
    if view.horizon == 0:
        return "No block is frozen yet, so an edit may change anything."
    until = format_instant(view.start_us + view.horizon * view.block_us)
    return f"Blocks 0 to {view.horizon - 1} are frozen. An edit takes effect at {until} at the earliest."


def _version_row(view: ScheduleView, version: Version) -> tuple[object, ...]:
    changed = ["created"]
    if version.number > 1:
        old, new = (
            msgspec.json.decode(experiment.canonical(), type=dict[str, msgspec.Raw])
            for experiment in (view.versions[version.number - 2].experiment, version.experiment)
        )
        changed = sorted(
            {
                _FILE_FIELDS.get(key, key.removesuffix("_us"))
                for key in new | old
                if new.get(key) != old.get(key)
            }
        )
    written = format_second(version.created_us)
    return (
        version.number,
        version.first_block,
        written,
        version.author,
        version.digest[:12],
        ", ".join(changed),
    )


def _print_arms(view: ScheduleView, clusters: list[str]) -> None:
    if not clusters:
        return
    count = len(view.arms[clusters[0]])
    frozen = max(0, view.horizon - view.first_block)
    rows = {
        cluster: view.arms[cluster][:frozen] + view.arms[cluster][frozen:].lower() for cluster in clusters
    }
    for band in range(0, count, BAND_BLOCKS):
        groups = range(band, min(band + BAND_BLOCKS, count), GROUP_BLOCKS)
        first = view.first_block + band
        say(f"\nBlock {first} begins at {format_instant(view.start_us + first * view.block_us)}")
        print_table(
            ("BLOCK", *(str(view.first_block + group) for group in groups)),
            ((cluster, *(row[g : g + GROUP_BLOCKS] for g in groups)) for cluster, row in rows.items()),
        )
    say("\nC control, T treatment, - not in the experiment. Lower case is not frozen yet.")
    screen = view.versions[-1].experiment.screen
    for step in {step.first_block: step for step in screen.steps}.values() if screen else ():
        letters = "12345678" if len(step.running) > 1 else "T"
        keys = (f"{letter} is {name}" for letter, name in zip(letters, step.running, strict=False))
        say(f"From block {step.first_block:,}, {', '.join(keys)}.")
    if count < view.blocks or len(clusters) < len(view.arms):
        say(
            f"Shown: {count:,} of {view.blocks:,} blocks, {len(clusters):,} of {len(view.arms):,} clusters. "
            "Choose others with --from, --blocks, --cluster or --all."
        )


COMMANDS = [create, edit, apply, halt, list_experiments, schedule]
