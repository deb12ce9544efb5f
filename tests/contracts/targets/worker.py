"""A process with a pool, whose size it tells over HTTP. While the file `stuck` exists, it keeps that size.

It follows pool.json, or with a name it is a cache that has `on_flip`.
"""

import json
import signal
import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

pool, stop = {"pool_size": 8}, threading.Event()


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(pool).encode())

    def log_message(self, *_):
        pass


def on_flip(experiment, arm, settings):
    if Path("stuck").exists() and settings != pool:
        raise RuntimeError("it is stuck")
    pool.update(settings)


def follow_the_file():
    if not Path("stuck").exists():
        pool.update(json.loads(Path("pool.json").read_text()))


def serve():
    server = HTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    print(server.server_port, flush=True)


def main(cluster=None, name=None):
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    if name:
        import switchback

        with switchback.connect(cluster, name=name, role="cache", on_flip=on_flip, shared=False) as node:
            node.wait_ready(90)
            serve()
            stop.wait()
    else:
        follow_the_file()
        serve()
        while not stop.wait(0.05):
            follow_the_file()


if __name__ == "__main__":
    main(*sys.argv[1:])
