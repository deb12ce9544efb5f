"""An install for the Helm chart: its servers' names there, and the Secrets that the chart mounts."""

import base64
import hashlib
import re
from typing import Any

import msgspec
from msgspec.structs import replace

from switchback.deploy.bundle import Server
from switchback.deploy.install import Install
from switchback.deploy.machines import DEFAULT_PORT
from switchback.errors import InputError

FORWARDED_CONFIG = "forwarded.toml"
"""Beside `client.toml`. It reaches a server's API through `kubectl port-forward`."""


def servers_of(release: str, namespace: str, count: int) -> list[Server]:
    for option, name, most in ("--release", release, 23), ("--namespace", namespace, 63):
        if not (re.fullmatch(r"[a-z]([a-z0-9-]*[a-z0-9])?", name) and len(name) <= most):
            raise InputError(f"{option} takes up to {most} lower-case letters, digits and hyphens.")
    names = [f"{release}-{index}" for index in range(count)]
    return [Server(name=name, host=f"{name}.{release}.{namespace}.svc", port=DEFAULT_PORT) for name in names]


def secrets_of(install: Install, release: str, namespace: str) -> dict[str, Any]:
    """For `kubectl apply`. Neither has the authority's key, or a token that can read or change anything."""
    manifest, config = install.manifest(), install.config
    bundles = {
        f"{server.name}.{file.name}": file.read_bytes()
        for server in manifest.servers
        for bundle in [install.bundle(server.name)]
        for file in (bundle.machine_file, bundle.authority_file, bundle.identity_file)
    }
    nodes = {
        "client.toml": msgspec.toml.encode(
            replace(config, reader_token="", admin_token="", halt_token=msgspec.UNSET)
        ),
        "agent-token": hashlib.sha256(b"agent-token" + config.node_token.encode()).hexdigest().encode(),
    }
    items = [
        {
            "apiVersion": "v1",
            "kind": "Secret",
            "metadata": {"name": f"{release}-{suffix}", "namespace": namespace},
            "data": {key: base64.b64encode(content).decode() for key, content in files.items()},
        }
        for suffix, files in (("servers", bundles), ("nodes", nodes))
    ]
    return {"apiVersion": "v1", "kind": "List", "items": items}


def forwarded_config(install: Install) -> bytes:
    return msgspec.toml.encode(replace(install.config, api=(f"https://127.0.0.1:{DEFAULT_PORT + 1}",)))
