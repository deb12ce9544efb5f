"""`switchback results`, and the words for any verdict."""

import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import msgspec

from switchback.analysis.candidates.report import RankedCandidate
from switchback.analysis.report import Breakdown, LabelEffect, MetricResult, Results, Verdict
from switchback.analysis.verdicts.amounts import from_to
from switchback.api.status import Standing
from switchback.cli.options import read_duration_us
from switchback.cli.output import clean, json_option, note, print_json, print_table, say
from switchback.errors import InputError, NotFoundError
from switchback.wording import candidates, concerns, labels, states, verdicts
from switchback.wording.format import number, percent, signed

MAX_CLUSTER_ROWS = 10
PATIENCE_US = 500_000
"""Before earlier results may stand in, so that the command takes under 2 s."""
EXIT_CODES: dict[Verdict, int] = {
    "better": 0,
    "no_difference": 10,
    "undecided": 11,
    "withheld": 12,
    "worse": 13,
    "harmful": 14,
}
"""An error is 1, and a wrong option 2."""

detail_option = click.option("--detail", is_flag=True, help="Show every caveat, check, cluster and metric.")
exit_code_option = click.option(
    "--exit-code",
    is_flag=True,
    help=f"Exit with the verdict: {', '.join(f'{code} for {name}' for name, code in EXIT_CODES.items())}.",
)


@click.command("results")
@click.argument("name")
@click.option("--by", metavar="LABEL", help="Show the effect for each value of this label.")
@click.option(
    "--settles-within",
    "settles_within_us",
    metavar="TIME",
    callback=read_duration_us,
    help="Judge the run as if its file had said how soon the change settles.",
)
@detail_option
@click.option(
    "--html", type=click.Path(dir_okay=False, path_type=Path), help="Also write the report, as one web page."
)
@click.option("--wait", is_flag=True, help="First wait until it is halted, or its last block is sealed.")
@exit_code_option
@json_option
def results_command(
    name: str,
    by: str | None,
    settles_within_us: int | None,
    detail: bool,
    html: Path | None,
    wait: bool,
    exit_code: bool,
    as_json: bool,
) -> None:
    """Show an experiment's effect and verdict, from its sealed blocks.

    Look as often as you like: the intervals allow for it.
    """
    # Imported here so that `analyze`, which shares this module's words, does not load TLS.
    from switchback.cli.client import Client, segment
    from switchback.cli.run_end import wait_for_end
    from switchback.schedule.views import Summary

    standing, query = None, "" if settles_within_us is None else f"?settles_within_us={settles_within_us}"
    if html and query:
        raise InputError(
            "A report shows the experiment as it is stored. Leave out --html or --settles-within."
        )
    if wait:
        wait_for_end(Client(), name)
    root = f"/v1/experiments/{segment(name)}"
    if not (query or wait or exit_code or by):
        query = f"?patience_us={PATIENCE_US}"
    if html is None:
        with ThreadPoolExecutor(1) as beside:
            asked = None if as_json else beside.submit(Client().get, f"{root}/standing")
            results = Client().get(f"{root}/results{query}", type=Results)
            standing = msgspec.convert(asked.result(), Standing) if asked else None
    else:
        from switchback.cli.html import read_overview, write_report  # It loads the templates.

        view = read_overview(Client(), name)
        write_report(view, html)
        note(f"Wrote the report to {clean(html)}")
        results, standing = view.results, view.standing
    breakdown = None
    if by is not None:
        found = Client().get(f"{root}/breakdowns", type=list[Breakdown])
        if not (breakdown := next((each for each in found if each.label == by), None)):
            known = ", ".join(each.label for each in found) or "none"
            raise NotFoundError(
                f"The sealed blocks of {clean(name)} have no label named {by[:160]!r}. They have {known}. "
                "List a label and its values under [labels] in the experiment file."
            )
    show(results, detail, as_json, standing, breakdown)
    if exit_code:
        if results.verdict == "better" and Client().get(root, type=Summary).state == "halted":
            note(f"Somebody halted {clean(name)}, so no job should ship it unasked. The exit code is 11.")
            sys.exit(EXIT_CODES["undecided"])
        sys.exit(EXIT_CODES["undecided" if results.only_so_far else results.verdict])


def show(
    results: Results,
    detail: bool,
    as_json: bool,
    standing: Standing | None = None,
    breakdown: Breakdown | None = None,
) -> None:
    if as_json:
        print_json({**msgspec.structs.asdict(results), "breakdown": breakdown} if breakdown else results)
        return
    primary = results.metrics[0]
    say(clean(results.headline))
    if omissions := verdicts.omissions(results):
        say(omissions)
    if results.effect is not None:
        withheld = "Not to be trusted. " if results.verdict == "withheld" else ""
        say(withheld + clean(verdicts.effect_sentence(primary)))
    now = [standing.text, *map(concerns.sentence, standing.attention[:MAX_CLUSTER_ROWS])] if standing else []
    if standing:
        ways = states.ways_out(results.experiment, standing.phase, results.verdict)
        now += [f"{way.text} `{way.command}`" for way in ways]
    paragraphs = {"Now": now, "Why": results.reasons, "Next": results.next_steps, "Note": results.notes}
    for label, lines in (paragraphs | {"Also": results.caveats if detail else ()}).items():
        for index, line in enumerate(lines):
            _paragraph("" if index else f"{label}:", line)

    if (ranking := results.ranking) and len(ranking.candidates) > 1:
        say()
        print_table(
            ["candidate", "standing", "effect", "interval", "relative", ""],
            map(_candidate_row, ranking.candidates),
        )
        say(textwrap.fill(clean(candidates.caption(ranking, results.primary)), 100))
    if any(row.effect is not None for row in results.metrics):
        say()
        headers = ["metric", "statistic", "control", "effect", "interval", "relative", "margin", "verdict"]
        print_table(headers, (_metric_row(results, row) for row in results.metrics))
    for row in results.metrics if detail else [] if breakdown else [primary]:
        _show_breakdown(row, verdicts.warning_on(results, row), detail)
    if breakdown:
        _show_by_label(breakdown, results, detail)

    say(f"\n{verdicts.evidence(results)}")
    if seals := results.seals:
        say(f"Seals: {seals.count:,} in blocks {seals.first_block}-{seals.last_block}, digest {seals.digest}")


def _candidate_row(row: RankedCandidate) -> list[str]:
    ends = row.relative
    relative = f"{percent(ends.effect)} ({percent(ends.low)} to {percent(ends.high)})" if ends else "-"
    numbers = signed(row.effect), _range(row.low, row.high), relative
    return [row.name, candidates.standing(row), *numbers, candidates.remarks(row)]


def _paragraph(label: str, text: str) -> None:
    say(textwrap.fill(clean(text), 100, initial_indent=f"{label:<6}", subsequent_indent=" " * 6))


def _range(low: float | None, high: float | None) -> str:
    return "-" if low is None else f"{signed(low)} to {signed(high)}"


def _relative(row: MetricResult | LabelEffect) -> str:
    if (interval := row.relative).effect is None:
        return "-" if row.effect is None else from_to(row)
    ends = "" if interval.low is None else f" ({percent(interval.low)} to {percent(interval.high)})"
    return f"{percent(interval.effect)}{ends}"


def _metric_row(results: Results, row: MetricResult) -> list[str]:
    role = "" if row.primary else " (guardrail)"
    own = verdicts.in_points(shown := verdicts.in_table(row))
    return [
        row.metric,
        row.statistic,
        verdicts.control_of(row),
        signed(own.effect, own.unit if row.is_share else ""),
        _range(own.low, own.high),
        _relative(shown),
        verdicts.margin_of(row) or "-",
        verdicts.standing(results, row).label.lower() + role,
    ]


def _show_by_label(breakdown: Breakdown, results: Results, detail: bool) -> None:
    rows = labels.shown(breakdown)
    for index, statistic in enumerate(rows[0].metrics[: None if detail else 1]):
        title = clean(f"Effect on {statistic.metric} ({statistic.statistic}) by {breakdown.label}.")
        say(f"\n{title} {verdicts.warning_on(results, statistic)}".rstrip())
        print_table(
            [breakdown.label, "requests", "control", "effect", "interval", "relative"],
            (
                [
                    labels.value_name(row),
                    labels.share(row),
                    number(one.control, one.unit),
                    signed(one.effect),
                    _range(one.low, one.high),
                    _relative(one),
                ]
                for row in rows
                for one in [row.metrics[index]]
            ),
        )
    more = [] if detail or not rows[0].metrics[1:] else ["--detail shows the guardrails too."]
    for index, line in enumerate([*labels.notes(breakdown), *more]):
        _paragraph("" if index else "Note:", line)


def _show_breakdown(row: MetricResult, warning: str, detail: bool) -> None:
    name = clean(row.metric)
    if slices := [each for each in row.slices if each.effect is not None]:
        say(f"\nEffect on {name} through the block. It should be flat after the washout. {warning}".rstrip())
        largest = max(abs(each.effect or 0) for each in slices) or 1
        print_table(
            ["slice", "window", "effect", "interval", ""],
            (
                [
                    each.slice,
                    "washout" if each.washout else "kept",
                    signed(each.effect),
                    _range(each.low, each.high),
                    ("-" if (each.effect or 0) < 0 else "+") * round(20 * abs(each.effect or 0) / largest),
                ]
                for each in slices
            ),
        )
    if len(row.clusters) > 1:
        clusters = sorted(row.clusters, key=lambda each: -each.share)
        shown = clusters if detail else clusters[:MAX_CLUSTER_ROWS]
        say(f"\nEffect on {name} by cluster, in the short blocks. {warning}".rstrip())
        print_table(
            ["cluster", "traffic", "effect", "interval"],
            (
                [each.cluster, f"{each.share:.1%}", signed(each.effect), _range(each.low, each.high)]
                for each in shown
            ),
        )
        if len(shown) < len(clusters):
            say(f"--detail shows the other {len(clusters) - len(shown):,}.")
    if detail and row.checks:
        say(f"\nChecks on {name}.")
        print_table(
            ["check", "status", "finding"], ([each.name, each.status, each.finding] for each in row.checks)
        )


COMMANDS = [results_command]
