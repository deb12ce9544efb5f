"""python -m verification.simulation --seeds 1-10000 --jobs 8, or --seeds 17 --trace."""

import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click

from verification.simulation.scenario import run_repairs, run_seed
from verification.simulation.servers import STEPS

_SHOWN = 3


def _parse_seeds(_context: click.Context, _option: click.Parameter, text: str) -> range:
    first, dash, last = text.partition("-")
    try:
        seeds = range(int(first), int(last if dash else first) + 1)
    except ValueError:
        seeds = range(0)
    if not seeds:
        raise click.BadParameter("give one seed, or a range such as 1-500")
    return seeds


@click.command()
@click.option("--seeds", default="1-100", show_default=True, callback=_parse_seeds, help="One, or a range.")
@click.option("--jobs", default=1, show_default=True, type=click.IntRange(min=1), help="Processes to use.")
@click.option("--trace", is_flag=True, help="Tell each seed's story.")
@click.option("--counts", is_flag=True, help="Show how often each fault and outcome happened.")
@click.option("--crash-at", type=click.Choice(STEPS), metavar="STEP", help="Also keep crashing there.")
@click.option("--long", is_flag=True, help="Run larger fleets through long outages, with small segments.")
@click.option(
    "--races", is_flag=True, help="Race splits with marks, halts and expiry, and reboot with bad clocks."
)
@click.option("--zones", is_flag=True, help="Run servers in zones, and destroy, cut off or pause one.")
@click.option("--regions", is_flag=True, help="Run three regions, and evacuate, cut off or destroy one.")
@click.option("--rebuild", is_flag=True, help="Lose etcd, and rebuild the install from its packs.")
@click.option("--repairs", is_flag=True, help="Run sequences of restores, rebuilds, give-ups and rollbacks.")
@click.option("--pauses", is_flag=True, help="Also pause and resume, and check the receipts.")
def main(
    seeds: range,
    jobs: int,
    trace: bool,
    counts: bool,
    crash_at: str | None,
    long: bool,
    races: bool,
    zones: bool,
    regions: bool,
    rebuild: bool,
    repairs: bool,
    pauses: bool,
) -> None:
    """Run the production code under seeded faults, and check the five promises."""
    began_s = time.monotonic()
    total: Counter[str] = Counter()
    failed = []
    with ProcessPoolExecutor(min(jobs, len(seeds))) as pool:
        for result in pool.map(
            partial(run_repairs, trace=trace)
            if repairs
            else partial(
                run_seed,
                trace=trace,
                crash_at=crash_at,
                long=long,
                racing=races,
                zoned=zones,
                regional=regions,
                rebuilding=rebuild,
                pausing=pauses,
            ),
            seeds,
        ):
            total.update(result.counts)
            if trace:
                click.echo("\n".join([*result.trace, f"seed {result.seed}: history {result.fingerprint}"]))
            for name, problems in result.failures.items():
                for problem in problems[:_SHOWN]:
                    click.echo(f"seed {result.seed}: {name}: {problem}")
            if result.failures:
                failed.append(result.seed)
    if counts:
        click.echo("\n".join(f"{count:>12,}  {name}" for name, count in sorted(total.items())))
    click.echo(
        f"{len(seeds):,} seeds, {len(failed):,} failed, in {time.monotonic() - began_s:.0f} s: "
        f"{total['seconds']:,} simulated seconds, {total['measurements.recorded']:,} measurements, "
        f"{total['seals']:,} seals"
    )
    if failed:
        flags = " --long" * long + " --races" * races + " --zones" * zones + " --rebuild" * rebuild
        flags += " --regions" * regions + " --pauses" * pauses + " --repairs" * repairs
        raise SystemExit(f"To see why, run it again with --seeds {failed[0]} --trace{flags}")


if __name__ == "__main__":
    main()
