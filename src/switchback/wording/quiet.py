"""An experiment's quiet times, in words."""

from msgspec.structs import replace

from switchback.schedule.durations import format_duration, format_instant
from switchback.schedule.experiment import Experiment
from switchback.schedule.holds import NEARLY
from switchback.schedule.views import Summary
from switchback.spans import length
from switchback.wording.format import count, instant

_LISTED = 4


def describe_quiet(experiment: Experiment) -> str:
    """Lines for a terminal. Empty if it has none."""
    if not (spans := experiment.quiet_blocks):
        return ""
    whole = format_duration(length(spans) * experiment.block_us)
    lines = [f"It is quiet for {whole}. In whole pairs of blocks, with a washout before, that is:"]
    lines += (
        f"  {format_instant(experiment.start_of(first))} to {format_instant(experiment.start_of(end))}"
        for first, end in spans[:_LISTED]
    )
    lines += [f"  and {count(len(spans) - _LISTED, 'more time')}."] * (len(spans) > _LISTED)
    design = experiment.design
    longest, usual = (
        max((r.hold for r in each.rounds()), default=0) for each in (design, replace(design, quiet=()))
    )
    if 0 < longest < NEARLY * usual and experiment.settles_within_us is None:
        limit = format_duration(longest * experiment.block_us)
        lines.append(
            f"No hold spans one, so harm that takes over {limit} on treatment, such as a leak, goes untested."
        )
    return "\n".join(lines)


def quiet_sentence(summary: Summary) -> str:
    """On the present quiet time, or else the next. Empty if none is left."""
    if not summary.next_quiet_us:
        return ""
    begins, ends = map(instant, summary.next_quiet_us)
    if summary.is_quiet:
        return f"This is a quiet time, so every cluster runs control until {ends}."
    return f"Its next quiet time is from {begins} to {ends}."


def quiet_progress(summary: Summary) -> str:
    """To follow a few words in a list."""
    if not summary.next_quiet_us:
        return ""
    begins, ends = map(instant, summary.next_quiet_us)
    return f", quiet until {ends}" if summary.is_quiet else f", quiet from {begins}"
