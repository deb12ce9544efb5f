"""The `switchback` command. A command's module is imported only when it runs, so start-up stays quick."""

import difflib
import importlib
import os
from typing import Any

import click

from switchback.cli.output import note
from switchback.config import CONFIG_VARIABLE
from switchback.errors import SwitchbackError

COMMANDS = {
    # name: (module of switchback.cli, summary for --help)
    "demo": ("demo", "Run a whole experiment on a stand-in fleet."),
    "up": ("deploy", "Start servers on this machine, or restart those that are down."),
    "down": ("deploy", "Stop the servers that `up` started."),
    "bundle": ("deploy", "Make the folders that a real deployment's machines start from."),
    "kubernetes": ("deploy", "Make an install for the Helm chart, and print its Secrets."),
    "server": ("server", "Run one machine of a real deployment."),
    "wait": ("maintain", "Wait until the install is whole."),
    "init": ("maintain", "Open an install that has started empty to its nodes."),
    "remove": ("maintain", "Take a server out of an install, once its data is safe."),
    "rotate": ("maintain", "Replace the servers' certificates or their token."),
    "recover": ("maintain", "Start etcd without a server that is gone for good."),
    "backup": ("backup", "Copy a running install into a folder."),
    "restore": ("backup", "Fill an empty install from a backup."),
    "rebuild": ("backup", "Make an install's metadata anew from its packs, when etcd is lost."),
    "give-up": ("backup", "Go on without segments that no server has any more."),
    "status": ("status", "Show the servers and their health."),
    "clock": ("clock", "Compare fleet time with the servers' clocks, or make it follow them."),
    "homes": ("homes", "Keep clusters' raw measurements in their own regions."),
    "retention": ("retention", "Show or set how long raw measurements are kept."),
    "credentials": ("credentials", "Issue, list, rotate and revoke credentials."),
    "plan": ("plan", "Work out how long an experiment must run."),
    "create": ("experiments", "Create an experiment from a file."),
    "edit": ("experiments", "Change an experiment's future blocks."),
    "apply": ("experiments", "Create or edit an experiment. Safe to repeat."),
    "halt": ("experiments", "Put an experiment's nodes on control, for good."),
    "pause": ("pauses", "Put nodes on control for now."),
    "resume": ("pauses", "Lift a pause, or the stop that a restore made."),
    "list": ("experiments", "List the experiments."),
    "schedule": ("experiments", "Show an experiment's versions, horizon and arms."),
    "history": ("history", "Show who did what."),
    "blocks": ("blocks", "List an experiment's sealed blocks."),
    "nodes": ("blocks", "List a cluster's roster."),
    "mark": ("blocks", "Mark a node missing or gone, so that its blocks can seal."),
    "audit": ("scans", "Recompute seals from the raw measurements."),
    "export": ("scans", "Write sealed blocks and their measurements as Parquet."),
    "results": ("results", "Show an experiment's effect and verdict."),
    "set-aside": ("set_aside", "Leave an unrelated incident's hours out of the analysis."),
    "page": ("page", "Open the web page, with no certificate warning."),
    "analyze": ("analyze", "Analyze a finished experiment from a CSV file."),
    "agent": ("agent", "Drive a service's settings, or serve apps in other languages."),
    "relay": ("relay", "Serve every Go, Java or Python process on this machine."),
    "fleet": ("fleet", "Run a stand-in fleet against the servers."),
}
OTHER_WORDS = {
    "start": ["create", "up"],
    "stop": ["halt", "pause", "down"],
    "delete": ["halt"],
    "update": ["edit"],
}
"""What people try for a command that is not spelt like it."""


class _LazyGroup(click.Group):
    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name not in COMMANDS:
            return None
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # Its idle threads spin. It reads this at import.
        commands: list[click.Command] = importlib.import_module(
            f"switchback.cli.{COMMANDS[cmd_name][0]}"
        ).COMMANDS
        return next(command for command in commands if command.name == cmd_name)

    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        if args[0] not in COMMANDS and not args[0].startswith("-") and not ctx.resilient_parsing:
            close = OTHER_WORDS.get(args[0]) or difflib.get_close_matches(args[0], COMMANDS, n=1)
            hint = f" Did you mean {' or '.join(f'`{name}`' for name in close)}?" if close else ""
            ctx.fail(f"No such command {args[0]!r}.{hint}")
        return super().resolve_command(ctx, args)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl([(name, summary) for name, (_, summary) in COMMANDS.items()])

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except SwitchbackError as error:
            note(f"Error: {error}")
            ctx.exit(1)
        except click.NoSuchOption as error:
            if error.option_name != "--config":
                raise
            ctx.fail(f"Put --config first: switchback --config FILE {ctx.invoked_subcommand} ...")


@click.group("switchback", cls=_LazyGroup, context_settings={"help_option_names": ["-h", "--help"]})
@click.version_option(package_name="switchback-fleet", prog_name="switchback", message="%(prog)s %(version)s")
@click.option("--config", metavar="FILE", help=f"The client.toml to use, in place of ${CONFIG_VARIABLE}.")
def main(config: str | None) -> None:
    """Switchback experiments for fleets whose servers share caches and pools."""
    if config:
        os.environ[CONFIG_VARIABLE] = config
