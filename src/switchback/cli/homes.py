"""`homes`: which clusters keep their owners and raw measurements in one region."""

from collections.abc import Sequence

import click

from switchback.api.homes import HomesView
from switchback.cli.client import Client
from switchback.cli.output import clean, json_option, print_json, print_table, say
from switchback.errors import InputError
from switchback.wording.format import listed
from switchback.wording.tolerance import HOME_LOSS


@click.command()
@click.argument("wanted", metavar="[REGION=CLUSTERS...|off]", nargs=-1)
@json_option
def homes(wanted: tuple[str, ...], as_json: bool) -> None:
    """Keep clusters' owners and raw measurements in their own regions, as in eu='eu-*' us='us-*,cache-7'.

    Few bytes then cross regions, but a destroyed region takes its clusters' raw measurements and unsealed
    blocks with it. Seals always have a copy elsewhere. Each call replaces all homes. With no argument, show
    them.
    """
    if wanted:
        view = Client().post("/v1/homes", {"homes": parse_homes(wanted)}, type=HomesView)
    else:
        view = Client().get("/v1/homes", type=HomesView)
    if as_json:
        return print_json(view)
    if not view.homes:
        return say("No cluster has a home. Copies are spread over all the regions that there are.")
    rows = [(home.region, ",".join(home.patterns), len(home.clusters)) for home in view.homes]
    print_table(("REGION", "PATTERNS", "CLUSTERS NOW"), rows)
    say(f"\nIf one of these regions is destroyed, {HOME_LOSS}.")
    if lapsed := [home.region for home in view.homes if not home.in_force]:
        say(f"Until it has servers in three zones again, no cluster is at home in {clean(listed(lapsed))}.")
    if view.other_clusters:
        say(f"These have no home, so their copies cross regions: {clean(listed(view.other_clusters))}.")


def parse_homes(words: Sequence[str]) -> dict[str, list[str]]:
    found: dict[str, list[str]] = {}
    for word in [] if list(words) == ["off"] else words:
        region, _, patterns = word.partition("=")
        if not (region and patterns):
            raise InputError(f"{word!r} is not REGION=CLUSTERS, such as eu='eu-*'. `off` goes alone.")
        found.setdefault(region, []).extend(pattern.strip() for pattern in patterns.split(","))
    return found


COMMANDS = [homes]
