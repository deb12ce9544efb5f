"""The launchers' own keys, as etcd's JSON gateway takes them."""

import base64

LAUNCHERS = "switchback-launcher/1/"


def launcher_key(name: str) -> str:
    return base64.b64encode(f"{LAUNCHERS}{name}".encode()).decode()


BARRIER = {"key": launcher_key("barrier")}
"""Deleting an absent key changes nothing, and is allowed even when the quota is full."""
