"""The name of a scraped source. It is in seals for ever, and every reader sees it, so it holds no secret."""

import hashlib
import re

from switchback.wire.limits import MAX_LABEL_CHARACTERS

HIDDEN = "*"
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
