"""Templates to HTML. A server's pages and the one-file report share the templates, the styles and the grid.

Everything is escaped unless it is one of our own assets. No page has a `style` attribute or an inline
handler, so the content security policy can forbid both.
"""

import base64
import hashlib
from functools import cache
from importlib.resources import files

import jinja2
import msgspec

from switchback.api.overview import Overview
from switchback.web import charts, words

ASSETS = {
    "style.css": "text/css",
    "grid.js": "text/javascript",
    "app.js": "text/javascript",
    "icon.svg": "image/svg+xml",
}
_LOCKED = "default-src 'none'; base-uri 'none'; form-action 'none'"
POLICY = (
    f"{_LOCKED}; frame-ancestors 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'"
)

_templates = jinja2.Environment(
    loader=jinja2.PackageLoader(__package__),
    autoescape=True,
    undefined=jinja2.StrictUndefined,
    trim_blocks=True,
    lstrip_blocks=True,
    auto_reload=False,
)
_templates.globals.update(charts=charts, period=words.period)
_templates.filters.update(
    number=words.number,
    signed=words.signed,
    percent=words.percent,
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
    return page("report", view=view, served=False, style=style, script=script, policy=policy)


def _digest(text: str) -> str:
    return "sha256-" + base64.b64encode(hashlib.sha256(text.encode()).digest()).decode()
