"""The agent's scraper, with a list of targets and their pages."""

import asyncio
from urllib.parse import urlsplit

from switchback.agent.options import Scraping
from switchback.agent.series import scraper
from switchback.agent.series.discovery import Discovery, given
from switchback.agent.series.fetch import Answer, RefusedError
from switchback.errors import UnavailableError
from tests.agent.series.meters import S, T
from tests.contracts.sources.servers import now_s, until
from tests.contracts.sources.story import EVERY_S

OPENS_SOURCES_IN = "agent/series/scraper.py"


def page(process, at_s):
    sampled_s = process.sampled_s(at_s)
    time = f" {round((T + sampled_s) * 1000)}" if process.stale else ""
    values = process.counters(sampled_s) | process.gauges(sampled_s)
    lines = [f"{name} {value}{time}" for name, value in values.items()]
    if process.says_who:
        lines.append(
            f"process_start_time_seconds {T + process.from_s + sum(process.address.encode()) % 50 / 100}"
        )
        lines.append(
            f"process_cpu_seconds_total {(at_s - process.from_s) / 7 + sum(process.address.encode()):.2f}"
        )
    return "".join(f"{line}\n" for line in lines).encode()


def labelled(**labels):
    return frozenset([frozenset(labels.items())])


def answer_with(fetch, monkeypatch):
    async def places(url):
        return {(urlsplit(url).hostname, 80, "/metrics", "")}

    wait = scraper._wait
    monkeypatch.setattr(scraper, "fetch", fetch)
    monkeypatch.setattr(scraper, "_places", places)
    monkeypatch.setattr("switchback.agent.series.machine._is_own", lambda _: True)
    # On virtual time, a turn that scrapes nothing would otherwise end at the very moment that it was due.
    monkeypatch.setattr(scraper, "_wait", lambda event, timeout_s: wait(event, timeout_s + 0.001))


async def read(story, servers, monkeypatch):
    def hosts(each):
        return [f"{each.address}.{each.cluster}", *[f"also.{each.address}.{each.cluster}"] * each.is_doubled]

    async def fetch(_session, url, *_):
        await asyncio.sleep(0.002)
        there = [each for each in story.processes if urlsplit(url).hostname in hosts(each)]
        if not (process := next((each for each in there if each.lives(now_s())), None)):
            raise RefusedError("it cannot be reached")
        if not process.answers(now_s()):
            raise UnavailableError("it answers with the status 503")
        body = page(process, now_s())
        await until(process.arrives_s(now_s()))
        return Answer(body, "text/plain", None)

    async def targets(discovery, *_):
        listed = (each for each in story.of(urlsplit(discovery.place).hostname) if each.is_listed(now_s()))
        by_url = {f"http://{host}:80/metrics": each for each in listed for host in hosts(each)}
        return {
            url: given(url)._replace(listings=labelled(job=each.job), every_s=each.every_s)
            for url, each in by_url.items()
        }

    answer_with(fetch, monkeypatch)
    monkeypatch.setattr(Discovery, "targets", targets)
    await asyncio.gather(*(follow(story, servers, cluster) for cluster in story.clusters))


async def follow(story, servers, cluster):
    for span in story.agent_runs:
        await run_agent(servers, span, Scraping((), (f"http://{cluster}",), (), EVERY_S * S), cluster)


async def run_agent(servers, span, scraping, cluster="a", name="agent"):
    await until(span[0])
    running = asyncio.create_task((agent := scraper.Scraper(scraping, servers.sources(cluster, name))).run())
    await until(span[1])
    agent.stop()
    await running
