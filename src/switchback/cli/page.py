"""`page`: the web page on this machine's loopback address, where a browser needs no certificate.

It checks the servers' certificates against the client configuration, and passes on only requests for pages.
Other users of the machine can reach the port, so it takes a key that is made for this run, and never shows
the reader's token. Any other token is passed on, for the servers to judge.
"""

import contextlib
import re
import secrets
import threading
import webbrowser
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import click
import msgspec

from switchback.cli.client import Client, own_config
from switchback.cli.output import say
from switchback.config import ClientConfig
from switchback.errors import InputError, SwitchbackError
from switchback.web import render

_PAGE_PATH = re.compile(r"/v1/pages(/[\w:-][\w.:%-]*)+", re.ASCII)
_LOOPBACK = re.compile(r"(127\.0\.0\.1|localhost|\[::1\])(:[0-9]+)?", re.IGNORECASE)
"""Any port will do, since a tunnel may have another."""
_KEY_PREFIX = "page-"
_OPEN = "Open the address that `switchback page` printed."
_TIMEOUT_S = 12


@click.command()
@click.option("--port", type=click.IntRange(0, 65535), default=0, help="By default, any that is free.")
@click.option("--no-browser", is_flag=True, help="Only print the address.")
def page(port: int, no_browser: bool) -> None:
    """Open the web page in a browser, signed in and with no certificate warning. Runs until Ctrl-C."""
    config, key = own_config(), _KEY_PREFIX + secrets.token_urlsafe(24)
    if not (token := config.reader_token or config.admin_token):
        raise InputError("This command needs `reader_token` or `admin_token` in the client configuration.")
    try:
        server = ThreadingHTTPServer(("127.0.0.1", port), _handler(config, token, key))
    except OSError as error:
        raise InputError(f"Cannot listen on port {port}: {error.strerror}. Give --port another.") from error
    with server, contextlib.suppress(KeyboardInterrupt):
        address = f"http://127.0.0.1:{server.server_port}/#key={key}"
        say(f"The page is at {address}\nPress Ctrl-C to stop.")
        if not no_browser:
            threading.Thread(target=webbrowser.open, args=[address], daemon=True).start()
        server.serve_forever()


def _handler(config: ClientConfig, token: str, key: str) -> type[BaseHTTPRequestHandler]:
    client = Client(config, _TIMEOUT_S, patience_s=0)
    fixed = {f"/assets/{name}": (kind, render.asset(name)) for name, kind in render.ASSETS.items()}
    fixed["/"] = "text/html", render.page("shell")

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            host = self.headers.get("Host", "")
            if not _LOOPBACK.fullmatch(host) or self.headers.get("Origin") not in (None, f"http://{host}"):
                return self._fail(HTTPStatus.FORBIDDEN, _OPEN)
            if self.path in fixed:
                kind, text = fixed[self.path]
                return self._send(HTTPStatus.OK, kind, text.encode())
            scheme, _, given = self.headers.get("Authorization", "").partition(" ")
            if scheme != "Bearer" or not re.fullmatch("[!-~]+", given):
                return self._fail(HTTPStatus.UNAUTHORIZED, _OPEN)
            is_key = secrets.compare_digest(given, key)
            if given.startswith(_KEY_PREFIX) and not is_key:
                return self._fail(HTTPStatus.UNAUTHORIZED, f"This address is from an earlier run. {_OPEN}")
            if not _PAGE_PATH.fullmatch(self.path):
                return self._fail(HTTPStatus.NOT_FOUND, "There is no such page.")
            try:
                status, answer = client.ask_any("GET", self.path, None, token if is_key else given)
            except SwitchbackError as error:
                return self._fail(HTTPStatus.SERVICE_UNAVAILABLE, str(error).partition("\n")[0])
            self._send(status, "text/html" if status == HTTPStatus.OK else "application/json", answer)

        def _fail(self, status: int, why: str) -> None:
            self._send(status, "application/json", msgspec.json.encode({"error": why}))

        def _send(self, status: int, kind: str, body: bytes) -> None:
            headers = {
                **render.HEADERS,
                "Content-Type": f"{kind}; charset=utf-8",
                "Content-Length": len(body),
            }
            if status == HTTPStatus.OK and self.path not in fixed:
                headers["Switchback-Page"] = "page"
            with contextlib.suppress(ConnectionError):
                self.send_response(status)
                for name, value in headers.items():
                    self.send_header(name, str(value))
                self.end_headers()
                self.wfile.write(body)

        def log_message(self, *_: object) -> None:
            pass

    return Handler


COMMANDS = [page]
