"""Templates to HTML. A server's pages and the one-file report share the templates, the styles and the grid.

Everything is escaped unless it is one of our own assets. No page has a `style` attribute or an inline
handler, so the content security policy can forbid both.
"""

import base64
import hashlib
import re
from collections.abc import Callable
from functools import cache
from importlib.resources import files

import jinja2
import msgspec
from markupsafe import Markup, escape

from switchback.analysis.verdicts.amounts import from_to
from switchback.api.overview import Overview
from switchback.web import charts
from switchback.wording import candidates, concerns, labels, states, verdicts
from switchback.wording import format as words

ASSETS = {
    "style.css": "text/css",
    "grid.js": "text/javascript",
    "app.js": "text/javascript",
    "icon.svg": "image/svg+xml",
}
_LOCKED = "default-src 'none'; base-uri 'none'; form-action 'none'"
_POLICY = (
    f"{_LOCKED}; frame-ancestors 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'"
)
HEADERS = {
    "Content-Security-Policy": _POLICY,
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}


def _shown(value: object) -> object:
    """A control character is spelled out, as in a terminal, so that it cannot reorder the text around it."""
    return words.clean(value) if type(value) is str else value


def _prose(text: str) -> Markup:
    """A sentence that the command line prints too, where backticks stand for code.

    They stay, faintly, since they may be a user's own, in a node's name or a reason.
    """
    return Markup(re.sub(r"`([^`]+)`", r"<code><i>`</i>\1<i>`</i></code>", str(escape(words.clean(text)))))


def _with_minus(write: Callable[..., str]) -> Callable[..., str]:
    return lambda *arguments: re.sub(r"\A-", "\N{MINUS SIGN}", write(*arguments))


_templates = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
    auto_reload=False,
    finalize=_shown,
)
_templates.globals.update(
    tuple=tuple,
    candidates=candidates,
    charts=charts,
    labels=labels,
    states=states,
    verdicts=verdicts,
    concerns=concerns,
    period=words.period,
)
_templates.filters.update(
    number=_with_minus(words.number),
    signed=_with_minus(words.signed),
    percent=_with_minus(words.percent),
    prose=_prose,
    from_to=from_to,
    server_state=states.server_state,
    trouble=concerns.label_of,
    counted=words.count,
    span=words.span,
    instant=words.instant,
    size=words.size,
    label=words.label,
    json=lambda value: msgspec.json.encode(value).decode(),
)


@cache
def asset(name: str) -> str:
    return (files(__package__) / "assets" / name).read_text("utf-8")


def page(name: str, /, **shown: object) -> str:
    return _templates.get_template(f"{name}.html").render(shown)


def report(view: Overview) -> str:
    """A whole document that loads nothing."""
    style, script = asset("style.css"), asset("grid.js")
    policy = f"{_LOCKED}; style-src '{_digest(style)}'; script-src '{_digest(script)}'"
    return page(
        "report",
        view=view,
        served=False,
        actions=(),
        style=Markup(style),
        script=Markup(script),
        policy=policy,
    )


def _digest(text: str) -> str:
    return "sha256-" + base64.b64encode(hashlib.sha256(text.encode()).digest()).decode()
