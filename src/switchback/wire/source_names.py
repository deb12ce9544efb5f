"""The name of a scraped source. It is in seals for ever, and every reader sees it, so it holds no secret."""

import hashlib
import re

from switchback.wire.limits import MAX_LABEL_CHARACTERS

HIDDEN = "*"
_MAX_NAME_BESIDE_HOST = MAX_LABEL_CHARACTERS - 38
_SHOWN = re.compile(r"(target|module)=[\w.\-]+((:|%3A)\d+)?", re.ASCII)
"""The parameters by which an exporter is told which server to read, when they are just a name and a port."""


def without_secrets(name: str) -> str:
    """Without the password and the parameters' values of the URL in it. Any other name is left as it is."""
    if "://" not in name:
        return name
    name = re.sub(r"(?<=://)[^/]*@", "", name, count=1)
    return re.sub(r"(?<=\?)\S+", lambda query: "&".join(map(_hidden, query[0].split("&"))), name, count=1)


def _hidden(parameter: str) -> str:
    key, equals, _ = parameter.partition("=")
    return parameter if _SHOWN.fullmatch(parameter) else f"{key}={HIDDEN}" if equals else HIDDEN


def name_of(url: str, prefix: str = "") -> str:
    """A digest tells apart URLs that would otherwise be shown alike."""
    whole = prefix + re.sub(r"(?<=://)[^/]*@", "", url, count=1)
    if (name := without_secrets(whole)) == whole and len(name) <= MAX_LABEL_CHARACTERS:
        return name
    return f"{name[: MAX_LABEL_CHARACTERS - 17]} {hashlib.sha256(whole.encode()).hexdigest()[:16]}"


def on_machine(name: str, host: str, network: str) -> str:
    """For a source that is another on each machine. `network` is 12 hexadecimal digits that say which."""
    name = beside_host(name)
    shown = re.sub(r"[^\w.-]", "_", host, flags=re.ASCII) or "_"
    return f"{name} on {shown[: MAX_LABEL_CHARACTERS - len(name) - 18]} #{network}"


def beside_host(name: str) -> str:
    """Short enough for a machine's name to follow it."""
    if len(name) <= _MAX_NAME_BESIDE_HOST:
        return name
    return f"{name[: _MAX_NAME_BESIDE_HOST - 17]} {hashlib.sha256(name.encode()).hexdigest()[:16]}"


def without_machine(identity: str) -> str | None:
    """What `beside_host` made of its name. None if it is on no machine."""
    match = re.fullmatch(r"(.*) #[0-9a-f]{12}", identity)
    return match[1] if match else None


def identity_of(name: str) -> str:
    """The host's name is only for people. Containers that share a network may each have their own."""
    return re.sub(r" on \S+(?= #[0-9a-f]{12}\Z)", "", name)
