"""Pages that a test serves itself, and that know who has read them."""

import itertools
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

_PROCESSES = itertools.count()


class Target:
    def __init__(self, page, whole_headers=False):
        """`page` takes the Accept header, or else all of them, and gives the body and its type."""
        self.page, self.reads = page, {"agent": [], "prometheus": []}
        target = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self):
                asked = self.headers if whole_headers else self.headers.get("Accept", "")
                began_s, (body, kind) = time.time(), target.page(asked)
                self.send_response(200)
                self.send_header("Content-Type", kind)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)
                target.reads["prometheus" if "Prometheus" in self.headers["User-Agent"] else "agent"].append(
                    began_s
                )

            def log_message(self, *_):
                pass

        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.address = f"127.0.0.1:{self.server.server_port}"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def stop(self):
        self.server.shutdown()
        self.server.server_close()

    def was_read(self, since_s, by=("agent",)):
        """For long enough that a reading has been settled."""
        later = ([at_s for at_s in self.reads[reader] if at_s > since_s] for reader in by)
        return all(len(times) > 2 and times[-2] - times[0] > 0.5 for times in later)


@pytest.fixture
def serve():
    targets = []

    def start(page, **options):
        targets.append(Target(page, **options))
        return targets[-1]

    yield start
    for each in targets:
        each.stop()


def text(page):
    """A page that does not say when its process began gets a start of its own."""
    start = f"process_start_time_seconds {time.time() - 500 - next(_PROCESSES) * 1.1}\n"

    def answer(_):
        body = page()
        return (
            body if "process_start_time_seconds" in body else start + body
        ).encode(), "text/plain; version=0.0.4"

    return answer
