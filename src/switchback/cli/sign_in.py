"""`sign-in`: the OpenID Connect provider through which people sign in to the page."""

from typing import TextIO

import click

from switchback.api.credentials import CredentialView
from switchback.api.sign_in import Provider, ProviderSetting
from switchback.cli.client import Client
from switchback.cli.output import clean, json_option, print_json, print_table, say
from switchback.errors import InputError


@click.command("sign-in")
@click.option("--issuer", metavar="URL", help="The provider, such as https://login.example.com.")
@click.option("--client-id", metavar="ID", help="As registered there.")
@click.option(
    "--client-secret-file",
    type=click.File(encoding="utf-8-sig"),
    help="A file that holds the secret, or - for standard input. A public client has none.",
)
@click.option("--groups-claim", default="groups", show_default=True, help="The claim that lists the groups.")
@click.option("--off", is_flag=True, help="Remove it, and revoke every group's credential.")
@json_option
def sign_in(
    issuer: str | None,
    client_id: str | None,
    client_secret_file: TextIO | None,
    groups_claim: str,
    off: bool,
    as_json: bool,
) -> None:
    """Let people sign in to the page through OpenID Connect. With no option, show how they do now.

    Give their groups rights with `switchback credentials issue ROLE --group NAME`.
    """
    client, is_given = Client(), bool(issuer or client_id or client_secret_file)
    if is_given and (off or not (issuer and client_id)):
        raise InputError("Give both --issuer and --client-id, or else --off alone.")
    if issuer and client_id:
        try:
            secret = client_secret_file.read().strip() if client_secret_file else ""
        except UnicodeDecodeError as error:
            raise InputError("The secret's file is not UTF-8 text.") from error
        wanted = ProviderSetting(Provider(issuer, client_id, secret, groups_claim))
        setting = client.post("/v1/provider", wanted, type=ProviderSetting)
    elif off:
        setting = client.post("/v1/provider", ProviderSetting(None), type=ProviderSetting)
    else:
        setting = client.get("/v1/provider", type=ProviderSetting)
    if as_json:
        return print_json(setting)
    if not (provider := setting.provider):
        return say("There is no provider, so people sign in with tokens.")
    say(clean(f"People sign in through {provider.issuer}, as the client {provider.client_id}."))
    say("Register the page's address there as a redirect URI, with its last slash.")
    views = client.get("/v1/credentials", type=list[CredentialView])
    if groups := [each for each in views if each.group and each.state == "active"]:
        rows = [(each.group, each.role, " ".join(each.clusters) or "*", each.id) for each in groups]
        print_table(("GROUP", "ROLE", "CLUSTERS", "CREDENTIAL"), rows)
    else:
        say("No group has rights yet. Run `switchback credentials issue reader --group NAME`.")


COMMANDS = [sign_in]
