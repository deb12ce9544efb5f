import json
import socket
import subprocess
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from switchback.cli import client, output
from switchback.cli.client import Client
from switchback.config import load_config
from switchback.deploy.certificates import new_authority
from switchback.errors import InputError, UnavailableError
from switchback.http_client import NotSentError
from switchback.schedule.assignment import arms
from switchback.schedule.files import parse_experiment
from tests.schedule.served import FIRST_TOKENS
from tests.schedule.world import T0, S

TEXT = Path(__file__).with_name("eviction.toml").read_text()
HOUR = 3600 * S


@pytest.fixture
def file(tmp_path):
    (file := tmp_path / "eviction.toml").write_text(TEXT)
    return file


def test_an_experiment_from_create_to_halt(world, run, file):
    assert "no experiments" in run("list").stdout
    assert "switchback create" in run("edit", file, fails=True).stderr
    assert "1,008 blocks of 20m" in run("create", file).stdout
    assert "Nothing changed" in run("create", file).stdout
    world.now_us = T0 + HOUR
    file.write_text(TEXT.replace('"5m"', '"8m"').replace("cache-02", "cache-03"))
    assert "switchback edit" in run("create", file, fails=True).stderr
    assert "from block 4, at 2027-02-01T01:20:00Z" in run("edit", file).stdout

    shown = run("schedule", "eviction").stdout
    assert "Running block 3" in shown and "Blocks 0 to 3 are frozen" in shown and "clusters, washout" in shown
    rows = {
        line.split()[0]: "".join(line.split()[1:]) for line in shown.splitlines() if line.startswith("cache")
    }
    assert rows["cache-02"][:4].isupper() and set(rows["cache-02"][4:]) == {"-"}
    assert rows["cache-03"][:4] == "----" and rows["cache-03"][4:].islower()

    assert "cut-off nodes by 2027-02-01 01:15:01 UTC" in run("halt", "eviction").stdout
    assert [one["state"] for one in json.loads(run("list", "--json").stdout)] == ["halted"]
    assert "Its first 4 blocks" in run("schedule", "eviction").stdout


@pytest.mark.parametrize("duration", ["14d", "12h"])
def test_a_keep_raw_that_could_mean_months_is_refused(run, file, duration):
    text = TEXT.replace('"14d"', f'"{duration}"')
    file.write_text(f'keep_raw = "6m"\n{text}')
    for words in ("create",), ("create", "--check", "--offline"), ("create", "--force"):
        assert "minutes or months" in run(*words, file, fails=True).stderr
    assert "no experiments" in run("list").stdout
    file.write_text(f'keep_raw = "6min"\n{text}')
    assert "raw measurements are deleted after 6m" in run("create", file).stdout
    file.write_text(f'keep_raw = "120 m"\n{text}')
    assert "minutes or months" in run("edit", file, fails=True).stderr
    file.write_text(f'keep_raw = "1h"\n{text}')
    assert "Version 2" in run("edit", file).stdout


def test_json_is_alone_on_standard_output(run, file):
    file.write_text(TEXT.replace('"14d"', '"14d1m"'))
    for command in ("create", "edit"):
        result = run(command, file, "--json")
        assert json.loads(result.stdout)["version"] == 1 and "whole number of pairs" in result.stderr
    assert json.loads(run("halt", "eviction", "--json").stdout)["state"] == "halted"
    run("schedule", "nothing", "--json", fails=True)


def test_a_large_schedule_is_short_to_read_and_whole_as_json(world, run, file):
    file.write_text(TEXT.replace('["cache-01", "cache-02"]', str([f"cache-{i:03}" for i in range(400)])))
    run("create", file)
    world.now_us = T0 + 100 * HOUR
    lines = run("schedule", "eviction").stdout.splitlines()
    assert len(lines) < 60 and max(map(len, lines)) <= 120
    assert "Block 290 begins at 2027-02-05T00:40:00Z" in lines

    design = parse_experiment(file.read_bytes(), "")[0].newly_laid_out().design
    seeded = {name: "".join("CT"[arm] for arm in arms(design, name, 0, 1008)) for name in design.weights}
    assert json.loads(run("schedule", "eviction", "--json").stdout)["arms"] == seeded
    part = run("schedule", "eviction", "--json", "--cluster", "cache-399", "--from", 1001, "--blocks", 50)
    assert json.loads(part.stdout)["arms"] == {"cache-399": seeded["cache-399"][1001:]}
    assert "numbered from 0" in run("schedule", "eviction", "--from", 1008, fails=True).stderr


@pytest.mark.parametrize("name", ["", "..", "a/b", "a?b#c", "%2e", "{x}", "\x1b[2J", "[bold]é", "x" * 20_000])
def test_any_name_is_only_a_name(run, name):
    said = run("halt", name, fails=True).stderr
    assert "\x1b" not in said and "not a valid name" in said


def test_users_text_cannot_reach_the_terminal(run, capsys):
    label = "[red]\x1b]0;x\x07\n\x9b\u202e"
    run("credentials", "issue", "reader", "--label", label)
    assert r"[red]\x1b]0;x\x07\n\x9b\u202e" in run("credentials", "list").stdout
    output.print_json(label)
    printed = capsys.readouterr().out
    assert json.loads(printed) == label and printed.strip().isprintable()


def test_a_reader_file_can_read_and_no_more(world, run, file, tmp_path):
    issued = json.loads(
        run("credentials", "issue", "reader", "--out", out := tmp_path / "r.toml", "--json").stdout
    )
    reader = load_config(out)
    assert out.stat().st_mode & 0o777 == 0o600 and not (reader.admin_token or reader.node_token)
    assert all(reader.reader_token.encode() not in entry.value for entry in world.store.entries.values())
    assert "File exists" in run("credentials", "issue", "reader", "--out", out, fails=True).stderr
    run("--config", out, "list")
    assert "admin_token" in run("--config", out, "create", file, fails=True).stderr
    run("credentials", "revoke", issued["id"])
    assert "revoked" in run("--config", out, "list", fails=True).stderr


def test_a_refused_credential_leaves_no_file(run, tmp_path):
    run("credentials", "issue", "node", "--out", tmp_path / "n.toml", fails=True)
    assert not (tmp_path / "n.toml").exists()


def test_an_admin_rotates_itself_though_the_answer_is_lost(world, run, tmp_path):
    admin = FIRST_TOKENS["admin"][:12]
    assert "last admin" in run("credentials", "revoke", admin, fails=True).stderr
    world.store.write_faults = ["landed", "lost"]
    run("credentials", "rotate", admin, "--grace", "0", "--out", tmp_path / "a.toml")
    run("list", fails=True)
    assert "revoked" in run("--config", tmp_path / "a.toml", "credentials", "list").stdout


def test_time_in_which_the_machine_stood_still_uses_up_no_patience(config, monkeypatch):
    stood_s, monotonic, request = [], time.monotonic, client.request

    def stand_still_once(*arguments, **options):
        if stood_s:
            return request(*arguments, **options)
        stood_s.append(60)
        raise NotSentError("The handshake operation timed out")

    monkeypatch.setattr(
        client, "time", SimpleNamespace(monotonic=lambda: monotonic() + sum(stood_s), sleep=time.sleep)
    )
    monkeypatch.setattr(client, "request", stand_still_once)
    assert Client(config).get("/v1/histories") == []


def test_the_client_passes_dead_and_paused_servers(config):
    with socket.socket() as dead, socket.create_server(("127.0.0.1", 0)) as paused:
        dead.bind(("127.0.0.1", 0))
        bad = [f"https://127.0.0.1:{each.getsockname()[1]}" for each in (dead, paused)]
        assert Client(msgspec.structs.replace(config, api=(*bad, *config.api))).get("/v1/histories") == []
        with pytest.raises(UnavailableError) as caught:
            Client(msgspec.structs.replace(config, api=tuple(bad)), patience_s=0).post(
                "/v1/experiments/x/halt"
            )
    assert all(server in str(caught.value) for server in bad) and "may have" not in str(caught.value)


def test_the_client_rides_out_503_and_reports_the_write_that_happened(world, run, file):
    run("list")
    world.store.write_faults = ["landed", "lost", "lost", "lost"]
    assert run("create", file).stdout.startswith("Created")


def test_the_client_trusts_only_its_authority(config):
    stranger = msgspec.structs.replace(config, authority=new_authority().certificate)
    with pytest.raises(InputError, match="another install"):
        Client(stranger).get("/v1/histories")


def test_quick_commands_import_nothing_heavy(file):
    def imports(*arguments):
        command = [sys.executable, "-X", "importtime", "-m", "switchback", *arguments]
        lines = subprocess.run(command, capture_output=True, text=True, check=True).stderr.splitlines()
        return {line.split("|")[-1].strip() for line in lines}

    for arguments in (["--version"], ["--help"], ["create", "--check", file], ["credentials", "--help"]):
        assert imports(*arguments) & {"click", "numpy", "aiohttp", "rich"} == {"click"}


def test_a_file_that_names_no_coin_keeps_the_stored_one(run, file):
    file.write_text('coin = "fleet"\n' + TEXT)
    run("create", file)
    file.write_text(TEXT)
    assert "Nothing changed" in run("create", file).stdout and "Nothing changed" in run("edit", file).stdout
    file.write_text('coin = "matched"\n' + TEXT)
    assert "Version 2" in run("edit", file).stdout


def test_a_webhook_changes_at_once_and_is_never_shown(world, run, file):
    def stored():
        return json.loads(world.store.entries["experiments/eviction"].value)["webhook"]

    file.write_text('webhook = "http://127.0.0.1:1/secret"\n' + TEXT)
    run("create", file)
    assert stored().endswith("/secret")
    assert "secret" not in run("schedule", "eviction", "--json").stdout
    assert "secret" not in str(Client().get("/v1/histories", type=list))
    file.write_text(TEXT)
    assert "exists with another" in run("create", file, fails=True).stderr
    run("halt", "eviction")
    assert "is removed" in run("edit", file).stdout and not stored()
