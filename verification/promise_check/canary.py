"""Records one telltale value in a block that stays open, and looks for it wherever a reader can look."""

import base64
import io
import json
import re
import time
from collections.abc import Iterator, Sequence
from itertools import product

import pyarrow.parquet as pq

import switchback

from .diary import Diary
from .plan import SECOND, Experiment, now, sleep_until
from .servers import Servers

CLUSTER = "canary"
# One measurement has both. Only the experiment `brief` seals, and only `open` lists `secret`.
SECRET, PUBLIC = -86420, -97530
SPELLINGS = re.compile(r"[-\u2212](86,?420|8\.642e\+0?4|86\.42?k)")
PAGES = ("", "fleet", "experiments/{name}", "experiments/{name}/clusters/{cluster}/blocks/{block}")


def unpacked(stream: bytes) -> str:
    """The rows of an export's Parquet files, as text."""
    files: dict[str, bytes] = {}
    events = [json.loads(line) for line in stream.splitlines() if line.strip()]
    if not events or events[-1]["event"] != "exported":
        return ""
    for event in (event for event in events if event["event"] == "chunk"):
        files[event["table"]] = files.get(event["table"], b"") + base64.b64decode(event["data"])
    return str([pq.read_table(io.BytesIO(data)).to_pylist() for data in files.values()])


class Canary:
    def __init__(
        self,
        servers: Servers,
        diary: Diary,
        names: Sequence[str] = ("open", "brief"),
        clusters: Sequence[str] = (CLUSTER,),
    ) -> None:
        self.servers, self.diary = servers, diary
        self.places = list(product(names, clusters))

    def plant(self) -> None:
        start = now() + 5 * SECOND
        secret = Experiment("open", 3600, 8, 600, (CLUSTER,)).toml(start, 7200, 1)
        self.servers.ask("create", "-", stdin=secret.replace("value", "secret"))
        start = now() + 5 * SECOND
        self.servers.ask("create", "-", stdin=Experiment("brief", 2, 8, 600, (CLUSTER,)).toml(start, 4, 1))
        config, spool = str(self.servers.config_path), str(self.servers.folder.with_name("spool"))
        with switchback.connect(cluster=CLUSTER, config=config, spool_dir=spool) as node:
            sleep_until(start + SECOND)
            request = node.begin()
            request.record(secret=SECRET, value=PUBLIC)
            got = [[stamp.status.label for stamp in request.stamps], node.flush()]
        self.diary.expect("secrecy", "the canary is stored", got, [["confirmed"] * 2, True])

    def paths(self, server: str) -> Iterator[str]:
        """Every GET that the server describes, so that a new route is covered by itself."""
        status, body = self.servers.http(server, "/openapi.json", self.servers.api.config.reader_token)
        routes = json.loads(body)["paths"] if status == 200 else {}
        templates = [path for path in routes if "get" in routes[path]] + [f"/v1/pages/{p}" for p in PAGES]
        filled = (t.format(name=n, cluster=c, block=0) for t in templates for n, c in self.places)
        yield from dict.fromkeys(filled)

    def read(self, server: str) -> dict[str, str]:
        texts = {}
        for path in self.paths(server):
            status, body = self.servers.http(server, path, self.servers.api.config.reader_token)
            texts[path] = unpacked(body) if status == 200 and path.endswith("/export") else body.decode()
        return texts

    def judge(self, who: str, texts: dict[str, str]) -> None:
        leaks = [path for path, text in texts.items() if SPELLINGS.search(text)]
        self.diary.expect("secrecy", f"{who}: the open block's value is in", leaks, [])
        arms = re.findall(r'="(?:control|treatment)"', texts.get("/metrics", ""))
        self.diary.expect("secrecy", f"{who}: arms in /metrics", arms, [])

    def keep_sweeping(self, until: int) -> None:
        while now() < until - 15 * SECOND:
            for server in self.servers.names:
                self.judge(server, self.read(server))
                time.sleep(15 / len(self.servers.names))

    def sweep_all(self, is_restored: bool = False) -> None:
        """A restore ends the open block for good, and its own export must then have its rows."""
        for server in self.servers.names:
            self.servers.await_index(server, "experiments/brief/blocks")
            texts = self.read(server)
            if is_restored:
                own = texts.pop(f"/v1/experiments/open/clusters/{CLUSTER}/export")
                self.diary.expect("backups", "a lost block's row is kept", bool(SPELLINGS.search(own)), True)
            self.judge(server, texts)
            seen = {path.split("/")[-1] for path, text in texts.items() if re.search("97,?530", text)}
            unseen = sorted({"blocks", "0", "export"} - seen)
            self.diary.expect("secrecy", f"{server}: the sealed value was not found in", unseen, [])
        report = self.servers.folder.with_name("open.html")
        commands = ("status",), ("blocks", "open"), ("results", "open", "--detail", "--html", str(report))
        texts = {words[0]: self.servers.run(*words).stdout for words in commands}
        self.judge("the command", texts | {"report": report.read_text()})
