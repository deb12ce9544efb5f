"""An install for the Helm chart: its servers' names there, and the Secrets that the chart mounts."""

import base64
import hashlib
import re
import socket
import ssl
from typing import Any
from urllib.parse import urlsplit

import msgspec
from msgspec.structs import replace

from switchback.deploy.bundle import Server
from switchback.deploy.certificates import issue_for_agents
from switchback.deploy.install import Install
from switchback.deploy.machines import DEFAULT_PORT
from switchback.errors import InputError
from switchback.segments.bucket import Bucket

FORWARDED_CONFIG = "forwarded.toml"
"""Beside `client.toml`. It reaches a server's API through `kubectl port-forward`."""
_MOST_AUTHORITY_BYTES = 16 << 10
_CERTIFICATES = re.compile(r"-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----")


def servers_of(release: str, namespace: str, count: int) -> list[Server]:
    for option, name, most in ("--release", release, 23), ("--namespace", namespace, 63):
        if not (re.fullmatch(r"[a-z]([a-z0-9-]*[a-z0-9])?", name) and len(name) <= most):
            raise InputError(f"{option} takes up to {most} lower-case letters, digits and hyphens.")
    names = [f"{release}-{index}" for index in range(count)]
    return [Server(name=name, host=f"{name}.{release}.{namespace}.svc", port=DEFAULT_PORT) for name in names]


def fitted(bucket: Bucket) -> Bucket:
    """Of a long list of authorities, such as a system's, it keeps those that vouch for the store.

    Every server's bundle has the list, and `kubectl apply` takes only 256 KiB for them all.
    """
    if len(bucket.authority) <= _MOST_AUTHORITY_BYTES:
        return bucket
    kept = _CERTIFICATES.findall(bucket.authority)
    if bucket.endpoint.startswith("http:") or not _vouch(kept, bucket):
        return replace(bucket, authority="")
    for size in 64, 8, 1:
        for at in reversed(range(0, len(kept), size)):
            if (fewer := kept[:at] + kept[at + size :]) and _vouch(fewer, bucket):
                kept = fewer
    return replace(bucket, authority="".join(each + "\n" for each in kept))


def _vouch(certificates: list[str], bucket: Bucket) -> bool:
    url, context = urlsplit(bucket.endpoint), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(cadata="\n".join(certificates))
        with socket.create_connection((url.hostname, url.port or 443), 10) as connection:
            context.wrap_socket(connection, server_hostname=url.hostname).close()
    except ssl.SSLCertVerificationError:
        return False
    except (OSError, ValueError) as error:
        raise InputError(f"Cannot try AWS_CA_BUNDLE on {bucket.endpoint}: {error}") from error
    return True


def secrets_of(install: Install, release: str, namespace: str) -> dict[str, Any]:
    """For `kubectl apply`. None has the authority's key, or a token that can read or change anything."""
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
        "authority.pem": manifest.trusted.encode(),
    }
    shown = issue_for_agents(manifest.authority, f"*.{namespace}.svc", f"*.{namespace}.svc.cluster.local")
    agents = {"tls.crt": shown.certificate.encode(), "tls.key": shown.key.encode()}
    items = [
        {
            "apiVersion": "v1",
            "kind": "Secret",
            "metadata": {"name": f"{release}-{suffix}", "namespace": namespace},
            "data": {key: base64.b64encode(content).decode() for key, content in files.items()},
        }
        for suffix, files in (("servers", bundles), ("nodes", nodes), ("agents", agents))
    ]
    return {"apiVersion": "v1", "kind": "List", "items": items}


def forwarded_config(install: Install) -> bytes:
    return msgspec.toml.encode(replace(install.config, api=(f"https://127.0.0.1:{DEFAULT_PORT + 1}",)))
