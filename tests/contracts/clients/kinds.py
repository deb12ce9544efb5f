"""Every kind of client. A new one needs a driver with the commands of clients/README.md, and a line here."""

from typing import Literal, NamedTuple

JDK = "jdk", "jdk-later"
SERVLETS = "servlet", "servlet-writer", "servlet-async", "servlet-dispatch"


class Kind(NamedTuple):
    source: str
    """Its code in the repository."""
    driver: str
    """The fixture NAME_driver gives its command."""
    through: Literal["relay", "agent"] | None
    servers: tuple[str, ...] = ()
    """What its driver can `listen` with, each under its middleware."""


KINDS = {
    "python": Kind("src/switchback/node", "python", None, ("asgi", "wsgi")),
    "relayed-python": Kind("src/switchback/node/relayed", "python", "relay", ("asgi", "wsgi")),
    "go": Kind("clients/go", "go", "relay", ("net/http",)),
    "java": Kind("clients/java", "java", "relay", (*JDK, *SERVLETS)),
    "port": Kind("src/switchback/agent/apps", "port", "agent"),
}
RELAYED = tuple(each.driver for each in KINDS.values() if each.through == "relay")
