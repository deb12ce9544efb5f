"""`credentials issue`, `list`, `rotate` and `revoke`. A new token is made here, and only its hash is sent."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import get_args

import click
import msgspec

from switchback.api.credentials import (
    DEFAULT_GRACE_US,
    ID_DIGITS,
    CredentialView,
    Role,
    new_token,
    token_hash,
)
from switchback.cli.client import Client, segment
from switchback.cli.output import json_option, note, print_json, print_table, say
from switchback.config import CONFIG_VARIABLE, ClientConfig
from switchback.deploy.initializing import note_ended
from switchback.errors import InputError, UnavailableError
from switchback.schedule.durations import format_duration, format_second, parse_duration_us

out_option = click.option(
    "--out",
    type=click.Path(path_type=Path),
    help="Write a new client.toml that holds only this token, and do not print it.",
)


@click.group()
def credentials() -> None:
    """Issue, list, rotate and revoke credentials. All need an admin of the whole install."""


@credentials.command()
@click.argument("role", type=click.Choice(get_args(Role)))
@click.option(
    "--cluster", "clusters", multiple=True, help="Limit it to these clusters; * is any text. May be repeated."
)
@click.option("--label", default="", help="Who or what it is for.")
@out_option
@json_option
def issue(role: str, clusters: tuple[str, ...], label: str, out: Path | None, as_json: bool) -> None:
    """Make a credential. Its token is shown once."""
    client = Client()
    with _fresh_token(client, role, out) as token:
        body = {"sha256": token_hash(token), "role": role, "clusters": clusters, "label": label}
        new = client.post("/v1/credentials", body, type=CredentialView)
    _hand_over(new, token, out, as_json)


@credentials.command("list")
@json_option
def list_credentials(as_json: bool) -> None:
    """List the credentials. Those in your own configuration are marked with *."""
    client = Client()
    views = client.get("/v1/credentials", type=list[CredentialView])
    if as_json:
        print_json(views)
        return
    mine = {
        _id(token)
        for token in (
            client.config.node_token,
            client.config.reader_token,
            client.config.admin_token,
            client.config.halt_token or "",
        )
    }
    print_table(
        ("ID", "ROLE", "STATE", "CLUSTERS", "LABEL"),
        (
            (one.id + " *" * (one.id in mine), one.role, _state(one), " ".join(one.clusters), one.label)
            for one in views
        ),
    )


@credentials.command()
@click.argument("credential_id", metavar="ID")
@click.option(
    "--grace",
    default=format_duration(DEFAULT_GRACE_US),
    show_default=True,
    help="How long the old token works.",
)
@out_option
@json_option
def rotate(credential_id: str, grace: str, out: Path | None, as_json: bool) -> None:
    """Replace a credential with a new one that has the same rights."""
    client, grace_us = Client(), parse_duration_us(grace)
    roles = {one.id: one.role for one in client.get("/v1/credentials", type=list[CredentialView])}
    if credential_id not in roles:
        raise InputError(
            f"No credential has the id {credential_id!r}. `switchback credentials list` shows them."
        )
    with _fresh_token(client, roles[credential_id], out) as token:
        path = f"/v1/credentials/{segment(credential_id)}/rotate"
        body = {"sha256": token_hash(token), "grace_us": grace_us}
        try:
            both = client.post(path, body, type=dict[str, CredentialView])
        except InputError as refusal:
            if credential_id != _id(client.config.admin_token):
                raise
            # A try whose answer was lost may have ended the very token that this command runs on.
            try:
                both = client.call("POST", path, body, type=dict[str, CredentialView], token=token)
            except InputError:
                raise refusal from None
    _hand_over(both["new"], token, out, as_json)
    _note_ended(credential_id)
    note(f"The old one, {credential_id}, is {_state(both['old'])}. Replace its token wherever it is used.")


@credentials.command()
@click.argument("credential_id", metavar="ID")
@json_option
def revoke(credential_id: str, as_json: bool) -> None:
    """End a credential, within about two seconds."""
    revoked = Client().post(f"/v1/credentials/{segment(credential_id)}/revoke", type=CredentialView)
    if as_json:
        print_json(revoked)
    else:
        say(f"Revoked the {revoked.role} credential {revoked.id}.")
    _note_ended(revoked.id)


def _note_ended(credential_id: str) -> None:
    try:
        note_ended(Path(os.environ[CONFIG_VARIABLE]).resolve().parent, credential_id)
    except (OSError, InputError) as error:
        note(f"The install's folder could not note this for a later `init`: {error}")


def _id(token: str) -> str:
    return token_hash(token)[:ID_DIGITS]


def _state(view: CredentialView) -> str:
    if view.state == "expiring" and view.expires_us is not None:
        return f"valid until {format_second(view.expires_us)}"
    return view.state


@contextmanager
def _fresh_token(client: Client, role: str, out: Path | None) -> Iterator[str]:
    """A token for the body to register. If that may have worked, the token is not lost."""
    token = new_token()
    if out:
        config = ClientConfig(
            ingest=client.config.ingest,
            api=client.config.api,
            authority=client.config.authority,
        )
        try:
            with open(out, "xb", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
                file.write(msgspec.toml.encode(msgspec.structs.replace(config, **{f"{role}_token": token})))
                file.flush()
                os.fsync(file.fileno())
        except OSError as error:
            raise InputError(
                f"Cannot write {out}: {error.strerror}. Give --out a new file's path."
            ) from error
    try:
        yield token
    except InputError:
        if out:
            out.unlink()
        raise
    except UnavailableError as error:
        kept = f"is in {out}" if out else f"is {token}"
        raise UnavailableError(
            f"{error}\nIf the credential {_id(token)} now exists, its token {kept}"
        ) from error


def _hand_over(view: CredentialView, token: str, out: Path | None, as_json: bool) -> None:
    if as_json:
        print_json(msgspec.structs.asdict(view) | ({"file": str(out)} if out else {"token": token}))
    elif out:
        say(f"Issued the {view.role} credential {view.id}. Its token is in {out}.")
    else:
        say(f"Issued the {view.role} credential {view.id}. Its token is shown only now:")
        say(f'{view.role}_token = "{token}"')


COMMANDS = [credentials]
