"""Real servers lose every copy of some segments, and an operator gives those up."""

import json

from switchback.api.blocks import Story
from switchback.cli.client import Client
from switchback.log.chain import decode_head
from tests.backup.rig import digests
from tests.backup.test_hard_restores import transact
from tests.backup.test_restore import CLUSTERS, sealed_everywhere, seals, traffic
from tests.creating import started
from tests.waiting import until


def head_of(install):
    key = f"shards/{CLUSTERS[0]}"
    return decode_head(transact(install, read=[key]).entries[key].value)


def spoil(install, ref):
    for path in install.folder.glob(f"data/*/server/segments/{ref.pack}"):
        with open(path, "r+b") as file:
            file.seek(ref.offset)
            file.write(b"spoilt")


def test_a_cluster_that_lost_its_raw_packs_goes_on(three_servers, cli, tmp_path):
    install = three_servers
    started(CLUSTERS, "hit")
    with traffic(tmp_path / "spool"):
        sealed_everywhere("e", 3)
        assert "Nothing is lost" in cli("give-up", install.folder, "--force").stdout
        published = digests()
        install.kill(*(server.name for server in install.manifest().servers))
        for path in install.folder.glob("data/*/server/segments/raw*"):
            path.unlink()
        assert "may have the last copy" in cli("give-up", install.folder, "--force", check=False).stderr
        install.up()
        assert "add --force" in cli("give-up", install.folder, check=False).stderr
        lost = json.loads(cli("give-up", install.folder, "--force", "--json").stdout)["blocks"]
        end = max(each["last_block"] for each in lost) + 1

        def each_goes_on():
            counted = [c for (c, b), s in seals("e").items() if b >= end and s.counts.included]
            return min(map(counted.count, CLUSTERS)) >= 3

        until(each_goes_on)
    assert published.items() <= digests().items() and len(lost) == len(CLUSTERS)
    for each in lost:
        blocks = range(each["first_block"], each["last_block"] + 1)
        assert {b for c, b in digests() if c == each["cluster"] and b < end} == set(range(end)) - set(blocks)
        path = f"/v1/experiments/e/clusters/{each['cluster']}/blocks/{blocks[0]}"
        assert Client().get(path, type=Story).state == "lost"
    assert json.loads(cli("results", "e", "--json").stdout)["seals"]["last_block"] > end
    assert "give_up" in cli("history", "--json").stdout
    cli("audit", "e")
    cli("export", "e", tmp_path / "export")
    cli("backup", tmp_path / "backup")
    until(lambda: cli("wait", install.folder, check=False).returncode == 0, 90)


def test_a_lost_link_of_seals_is_made_again_from_the_steps(one_server, cli, tmp_path):
    started(CLUSTERS, "hit")
    with traffic(tmp_path / "spool"):
        sealed_everywhere("e", 4)
        link = head_of(one_server).reports
        until(lambda: head_of(one_server).reports != link)
        published = digests()
        spoil(one_server, link)
        found = json.loads(cli("give-up", one_server.folder, "--force", "--json").stdout)
        assert (found["segments"], found["blocks"]) == ({CLUSTERS[0]: 1}, [])
        sealed_everywhere("e", Client().get("/v1/experiments/e")["block"])
    assert published.items() <= digests().items()
    cli("audit", "e")
