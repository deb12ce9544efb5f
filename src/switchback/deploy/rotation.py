"""Replace the authority, the servers' certificates or their token.

Certificates change in three steps, so that parties one step apart always accept each other: trust the new
authority too; show its certificates; stop trusting the old one.
"""

import secrets

from msgspec.structs import replace

from switchback.deploy.certificates import issue, new_authority
from switchback.deploy.install import Install
from switchback.deploy.manifest import Manifest
from switchback.deploy.remote import launcher_state, require_ready
from switchback.errors import InputError


def rotate_certificates(install: Install) -> int:
    """Take the next step, or finish one that was interrupted, and return its number."""
    with install.locked():
        manifest = install.manifest()
        if not manifest.unfinished_step:
            manifest = _next_step(_settled(install).with_key_fixed())
        manifest.save(install.folder)
        if manifest.local:
            install.apply(manifest)
        replace(manifest, unfinished_step=0).save(install.folder)
        return manifest.unfinished_step


def _next_step(manifest: Manifest) -> Manifest:
    if manifest.old_authority:
        return replace(manifest, unfinished_step=3, old_authority=None)
    if not (new := manifest.next_authority):
        return replace(manifest, unfinished_step=1, next_authority=new_authority())
    return replace(
        manifest,
        unfinished_step=2,
        authority=new,
        next_authority=None,
        old_authority=manifest.authority.certificate,
        identities={server.name: issue(new, server.host) for server in manifest.servers},
    )


def rotate_server_token(install: Install) -> None:
    """Servers with different tokens refuse each other, so they restart together."""
    with install.locked():
        manifest = replace(_settled(install), server_token=secrets.token_hex(32))
        if manifest.local:
            install.stop(*(server.name for server in manifest.servers))
            install.apply(manifest)
        else:
            manifest.save(install.folder)


def _settled(install: Install) -> Manifest:
    """No server may fall two steps behind."""
    manifest = install.manifest()
    require_ready(install.bundle(manifest.servers[0].name).tls(), manifest.servers)
    for server in manifest.servers:
        bundle = install.bundle(server.name)
        if launcher_state(bundle.tls(), server).fingerprint != bundle.fingerprint():
            remedy = "Run `switchback up`" if manifest.local else f"Copy {bundle.folder} to it and restart it"
            raise InputError(f"{server.name} runs from an older bundle. {remedy}, then run this again.")
    return manifest
