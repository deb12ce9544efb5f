"""A real agent and server, with a store that a test controls, and with a real Prometheus."""

import asyncio
import json
import re
import ssl
import struct
import subprocess
import threading
import time
from html import unescape
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

import pytest

from switchback.agent.central import store as api
from switchback.cli.prometheus import STEP_US, Query, read_history
from switchback.config import load_config
from switchback.deploy.certificates import issue, new_authority
from switchback.errors import InputError, UnavailableError
from switchback.schedule.implied import IMPLIED
from tests.agent.rig import Agent, call, free_port, program
from tests.observe.asking import Api, promtool, values
from tests.waiting import until

ERROR = """[metrics]
error = { better = "lower", series = 'asked_total{code="500"}', per = "asked_total", counter = "added" }"""


class Handler(BaseHTTPRequestHandler):
    """Each pod counts 100 a second, and is scraped twice a second."""

    def do_GET(self):
        store, url = self.server, urlsplit(self.path)
        store.asked.append((dict(self.headers), fields := dict(parse_qsl(url.query))))
        answer = {
            "status": "success",
            "data": ["cluster"] if url.path.endswith("labels") else store.clusters,
        }
        if fields.get("query", "").startswith("up{"):
            listed = (pod for pod, until_s in store.pods.items() if float(fields["time"]) < until_s)
            result = [{"metric": {"__name__": "up", "cluster": "a", "instance": pod}} for pod in listed]
            answer["data"] = {"resultType": "vector", "result": result}
        elif "query" in fields:
            to_s, seconds = float(fields["time"]), int(re.search(r"\[(\d+)s\]$", fields["query"])[1])
            times = [each / 2 for each in range(int(2 * (to_s - seconds)) + 1, int(2 * to_s) + 1)]
            result = [
                {
                    "metric": {"__name__": name, "cluster": "a", "instance": pod, **labels},
                    "values": [[at_s, str(100 * at_s if labels else 1)] for at_s in times if at_s < until_s],
                }
                for name, labels in (("asked_total", {"code": "200"}), ("up", {}))
                for pod, until_s in store.pods.items()
            ]
            flaw = store.flaw
            answer |= {"data": {"resultType": "matrix", "result": result[: 1 if flaw else None]}} | flaw
        self.send_response(status := store.status)
        self.send_header("Location", store.location)
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode() if status == 200 else b"no")

    def date_time_string(self, timestamp=None):
        return super().date_time_string(time.time() + self.server.ahead_s)

    def log_message(self, *_):
        pass


class Store(ThreadingHTTPServer):
    def __init__(self, tls=None):
        super().__init__(("127.0.0.1", 0), Handler)
        self.socket = tls.wrap_socket(self.socket, server_side=True) if tls else self.socket
        self.url = f"http{'s' * bool(tls)}://127.0.0.1:{self.server_port}"
        self.status, self.flaw, self.ahead_s, self.asked, self.pods = 200, {}, 0, [], {"p": 1e12, "q": 1e12}
        self.clusters, self.location = ["a", "not a name"], ""
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


@pytest.fixture
def store():
    with Store() as server:
        yield server


def begin(rig, url, *options, table=ERROR, missing_after="10m"):
    agent = Agent(rig, "--prometheus", url, "--samples-within", "3s", *options)
    more = f'auto_halt = false\nmissing_after = "{missing_after}"'
    rig.create(block="3s", arms="", metrics=(), clusters=("a",), table=table, more=more)
    return agent, rig.sealed_past("e", "a", time.time() + 6)[-1]["end_us"]


def said(rig, text):
    return until(lambda: text in " ".join(rig.cli("status", check=False).stdout.split()))


def test_blocks_wait_for_a_whole_answer_and_then_name_the_pod_that_vanished(rig, store):
    _, since_us = begin(rig, store.url, "--monitor", port := free_port())
    assert call(f"http://127.0.0.1:{port}/health/ready")[0] == 200
    monitor = Api(f"http://127.0.0.1:{port}")
    promtool("check", "metrics", input=monitor.scrape())
    until(lambda: values(monitor.scrape(), "agent_store_read", cluster="a") == [1])
    for flaw, text in (
        ({"warnings": ["one store is down"]}, "one store is down"),
        ({"isPartial": True}, "is partial"),
    ):
        store.flaw = flaw
        said(rig, text)
    store.flaw, store.ahead_s = {}, 600
    said(rig, "clock is over 2s off")
    store.status, store.ahead_s = 503, 0
    said(rig, "status 503")
    assert values(monitor.scrape(), "agent_store_read", cluster="a") == [0]
    block_s = 3  # In a washout, a pod that is not replaced was only scaled in.
    store.status, gone_s = 200, since_us / 1e6 + block_s * ((time.time() - since_us / 1e6) // block_s + 1.8)
    store.pods["q"] = gone_s
    blocks = [each for each in rig.sealed_past("e", "a", gone_s) if each["start_us"] >= since_us]
    (block,) = (each for each in blocks if each["vanished"])
    whole = [each for each in blocks if each["block"] < block["block"]]
    assert whole and all(sum(each["counts"].values()) == 600 and not each["missing"] for each in whole)
    story = rig.cli("blocks", "e", "--cluster", "a", "--block", block["block"]).stdout
    assert 'asked_total{instance="q",code="200"}' in story
    config = load_config(None)
    page = f"/v1/pages/experiments/e/clusters/a/blocks/{block['block']}"
    html = Api(config.api[0], config.admin_token, config.tls()).send("GET", page)[2]
    assert 'asked_total{instance="q",code="200"}' in unescape(html)
    assert "central store" in " ".join(rig.json("results", "e")["notes"]) and rig.json("audit", "e")["ok"]


def test_a_long_outage_and_a_restart_are_named_gaps_and_a_backfill_changes_no_seal(rig, store):
    agent, since_us = begin(rig, store.url, missing_after="5s")
    store.status, down_s = 503, time.time()
    before = rig.sealed_past("e", "a", down_s + 3)
    assert before[-1]["missing"] and not any(before[-1]["counts"].values())
    store.status = 200
    rig.sealed_past("e", "a", time.time())
    agent.process.terminate()
    assert agent.process.wait() == 0
    agent.start()
    after = until(lambda: not (found := rig.sealed_past("e", "a", time.time()))[-1]["missing"] and found)
    assert [each["digest"] for each in after[: len(before)]] == [each["digest"] for each in before]
    for block in (each for each in after if each["start_us"] >= since_us):
        count = sum(block["counts"].values())
        assert not block["vanished"] and (count == 600 or (count < 600 and block["missing"])), block


def test_the_time_before_a_new_cluster_is_found_is_named(rig, store):
    store.clusters = ["b"]
    Agent(rig, "--prometheus", store.url, "--samples-within", "3s")
    rig.create(block="20s", arms="", metrics=(), clusters=("a",), table=ERROR, more="auto_halt = false")
    until(lambda: len(store.asked) > 2 and rig.json("list")[0]["state"] == "running")
    store.clusters, came_s = ["a", "b"], time.time()
    named = [each for block in rig.sealed_past("e", "a", came_s) for each in block["missing"]]
    assert any(each["from_us"] <= came_s * 1e6 < each["to_us"] for each in named), named


def test_a_check_shows_what_a_selector_reads(rig, store):
    begin(rig, store.url)
    file = rig.folder / "e.toml"
    text = re.sub(r"start = .*", "start = 2099-01-01T00:00:00Z", file.read_text()).replace('"e"', '"f"')
    file.write_text(text + 'ms = { better = "lower", series = "tok" }')
    done = rig.cli("create", "--check", file, check=False)
    assert "No series is named tok" in done.stdout + done.stderr and "2 sampled sources" in done.stdout


def field(number, value):
    """In protobuf. Lengths and tags are under 128."""
    if isinstance(value, float):
        return bytes([number << 3 | 1]) + struct.pack("<d", value)
    if isinstance(value, int):
        return bytes([number << 3, value & 127 | 128, value >> 7 & 127 | 128, value >> 14])
    return bytes([number << 3 | 2, len(value)]) + value


def test_a_real_prometheus_s_native_histograms_are_measured_and_planned_from(rig, serve, monkeypatch):
    def page(_):
        """As many values of 1.5 as of 3, in the buckets (1, 2] and (2, 4]. Signed numbers are doubled."""
        count = len(target.reads["prometheus"]) + 1
        buckets = field(12, field(1, 2) + field(2, 2)) + field(13, 2 * count) + field(13, 0)
        histogram = field(1, 2 * count) + field(2, 4.5 * count) + field(6, 1e-9) + buckets
        family = field(1, b"took") + field(3, 4) + field(4, field(7, histogram))
        kind = "application/vnd.google.protobuf; proto=io.prometheus.client.MetricFamily; encoding=delimited"
        return bytes([len(family)]) + family, kind

    target, address = serve(page), f"127.0.0.1:{free_port()}"
    listed = [{"targets": [target.address], "labels": {"cluster": "a"}}]
    job = {"job_name": "app", "scrape_interval": "500ms", "static_configs": listed}
    (rig.folder / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    options = f"--web.listen-address={address}", "--enable-feature=native-histograms"
    files = "--config.file=prometheus.yml", "--storage.tsdb.path=tsdb"
    rig.start(program("prometheus"), *options, *files, stderr=subprocess.DEVNULL)
    table = '[metrics]\nms = { better = "lower", series = "took", quantiles = [0.9] }'
    begin(rig, f"http://{address}", table=table)
    metrics = until(
        lambda: (last := rig.sealed_past("e", "a", time.time())[-1]["metrics"])["ms"]["count"] and last
    )
    assert [metrics.pop(name)["count"] for name in IMPLIED] == [0, 0]
    means = {name: each["sum"] / each["count"] for name, each in metrics.items()}
    assert means == pytest.approx({"ms": 2.25, "ms.bucket_low": 1.5, "ms.bucket_high": 3})
    target.stop()  # The plan's last step is still open, and a scrape could fall between its two queries.
    until(lambda: call(f"http://{address}/api/v1/query?query=up==0")[1]["data"]["result"])
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda now_s=time.time(): now_s + 300)  # noqa: B008
        _, counts, sums = read_history(Query(f"http://{address}", "took", None, 1, "cluster", 3 * STEP_US))
    assert sums.sum() / counts.sum() == pytest.approx(2.25)


def ask(url):
    async def labels():
        async with api.Store(url) as store:
            return (await store.ask("labels", {}, list[str])).data

    return asyncio.run(labels())


def test_credentials_and_the_url_s_own_parameters_are_sent(store, monkeypatch, tmp_path):
    monkeypatch.setenv(api.HEADERS, "X-Scope-OrgID: team-a\r\n")
    ask(store.url.replace("//", "//me:secret@") + "/select/0/?extra_label=team=a")
    monkeypatch.setenv(api.TOKEN_FILE, str(file := tmp_path / "token"))
    file.write_text("\ufeffabc\r\n")
    ask(store.url)
    (basic, fields), (bearer, _) = store.asked
    assert (basic["Authorization"], basic["X-Scope-Orgid"]) == ("Basic bWU6c2VjcmV0", "team-a")
    assert (fields["extra_label"], bearer["Authorization"]) == ("team=a", "Bearer abc")


def test_credentials_follow_no_redirect(store, monkeypatch):
    monkeypatch.setenv(api.HEADERS, "X-Api-Key: secret")
    with Store() as other:
        store.status, store.location = 302, f"{other.url}/api/v1/labels"
        with pytest.raises(InputError, match="redirects"):
            ask(store.url)
    assert store.asked and not other.asked


def test_a_private_authority_and_a_client_s_certificate(monkeypatch, tmp_path):
    authority = new_authority()
    own = issue(authority, "127.0.0.1")
    for name, text in (api.CA, authority.certificate), (api.CERT, own.certificate), (api.KEY, own.key):
        (tmp_path / name).write_text(text)
    tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=tmp_path / api.CA)
    tls.load_cert_chain(tmp_path / api.CERT, tmp_path / api.KEY)
    tls.verify_mode = ssl.CERT_REQUIRED
    with Store(tls) as store:
        with pytest.raises(InputError, match="not trusted"):
            ask(store.url)
        monkeypatch.setenv(api.CA, str(tmp_path / api.CA))
        with pytest.raises(UnavailableError):
            ask(store.url)
        for name in api.CERT, api.KEY:
            monkeypatch.setenv(name, str(tmp_path / name))
        assert ask(store.url) == ["cluster"]


def test_wrong_options_are_refused_with_no_secret(rig, store):
    store.status, url = 401, store.url.replace("//", "//me:secret@")
    for options, cause in [
        (["--prometheus", url], "status 401"),
        (["--prometheus", "127.0.0.1"], "as a URL"),
        (["--prometheus", url, "--by", "a,b"], "one label"),
        (["--prometheus", url, "--setting", "x"], "Run another for --setting"),
        (["--cluster", "a", "--by", "zone"], "need --prometheus"),
    ]:
        done = rig.cli("agent", *options, check=False)
        assert done.returncode and cause in done.stderr and "secret" not in done.stderr
