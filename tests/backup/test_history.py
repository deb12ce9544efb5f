"""Who did what."""

import json
import subprocess
import sys
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from switchback.backup.folder import BackupFolder
from switchback.cli.client import Client
from switchback.deploy.remote import fetch
from switchback.metadata import audit_trail
from switchback.metadata.sqlite import SqliteMeta
from switchback.schedule.changes import end_by_restore
from switchback.schedule.versions import decode_record
from switchback.wording.edits import describe_version
from switchback.wording.states import standing
from tests.fleet.test_live import create
from tests.reports import logs

CRASH = """
import posix, sys, switchback
options = {"cluster": "cache-01", "spool_dir": sys.argv[1], "config": sys.argv[2]}
nodes = [switchback.connect(name=name, **options) for name in ("web-1", "<b>")]
posix._exit(not all(node.wait_ready(60) for node in nodes))  # Unlike os._exit, it closes no stream.
"""


def test_every_act_is_recorded_once_with_its_author(one_server, cli, tmp_path, monkeypatch):
    cli("credentials", "issue", "admin", "--label", "Ada <ops>", "--out", tmp_path / "ada.toml")
    monkeypatch.setenv("SWITCHBACK_CONFIG", str(tmp_path / "ada.toml"))
    experiment = create("eviction", {}, {}, block_us=60_000_000, blocks=600, lead_us=300_000_000)
    subprocess.run([sys.executable, "-c", CRASH, tmp_path / "spool", one_server.config_path], check=True)
    cli("mark", "cache-01", "web-1")
    cli("mark", "cache-01", "<b>", "--gone")
    assert [(n["node"], n["marked"]) for n in Client().get("/v1/clusters/cache-01/nodes")] == [
        ("web-1", True)
    ]
    for _ in range(2):
        Client().post("/v1/experiments/eviction/edit", {"experiment": replace(experiment, blocks=800)})
    for _ in range(2):
        Client().post("/v1/retention", {"keep_us": 30 * 86_400_000_000})
    issued = Client().post("/v1/credentials", {"sha256": "a" * 64, "role": "reader", "label": "charts"})
    Client().post(f"/v1/credentials/{issued['id']}/rotate", {"sha256": "b" * 64})
    for _ in range(2):
        Client().post(f"/v1/credentials/{'b' * 12}/revoke")
        Client().post("/v1/experiments/eviction/halt")

    first, *events = json.loads(cli("history", "--json").stdout)
    assert first["by_name"].startswith("first (admin ")
    assert {(e["by"], e["by_name"]) for e in events} == {
        (first["subject"], f"Ada <ops> (admin {first['subject']})")
    }
    assert "MAY STILL BE ON TREATMENT" in (told := cli("history").stdout) and "(web-1)" in told
    assert [(e["action"], e["detail"]) for e in events] == [
        ("create", "version 1, which never took effect, as the halt came first"),
        ("mark", "missing: web-1"),
        ("mark", "gone: <b>"),
        (
            "edit",
            "version 2, which never took effect, as the halt came first: `duration` from `10h` to `13h20m`",
        ),
        ("retention", "keep for 30d"),
        ("credentials", "issued charts (reader aaaaaaaaaaaa)"),
        ("credentials", "replaced charts (reader aaaaaaaaaaaa) with bbbbbbbbbbbb"),
        ("credentials", "revoked charts (reader bbbbbbbbbbbb)"),
        ("halt", "before its start"),
    ]
    own = json.loads(cli("history", "eviction", "--json").stdout)
    assert own == [event for event in events if event["action"] not in ("retention", "credentials")]
    assert "(web-1)" in events[-1].pop("unconfirmed")[0]  # The command adds it to the entry.
    assert "no experiment" in cli("history", "evicton", check=False).stderr

    reader = one_server.config.reader_token
    assert Client().call("GET", "/v1/history", token=reader) == [
        e for e in events if e["action"] != "credentials"
    ]
    url = one_server.config.api[0] + "/v1/pages/experiments/eviction"
    page = fetch(one_server.bundle("s1").tls(), url, token=reader, timeout_s=60).decode()
    assert "Ada &lt;ops&gt;" in page and "cache-01: gone: &lt;b&gt;" in page


async def test_a_storm_of_marks_is_bounded_and_pushes_out_nothing_else(tmp_path):
    meta = SqliteMeta(tmp_path / "meta")
    rare = audit_trail.Act(1, "me", "retention", "", "off")
    await meta.transact(put=audit_trail.puts("install", [rare]))
    marks = [audit_trail.marking(at_us, "me", "cache-01", ["web"] * 5000, True) for at_us in range(2, 1302)]
    for at in range(0, len(marks), 100):
        await meta.transact(
            put={k: v for m in marks[at : at + 100] for k, v in audit_trail.puts("marks", [m]).items()}
        )
    await audit_trail.trim(meta)
    assert await audit_trail.read_acts(meta) == [rare, *marks[-audit_trail.KEPT_KEYS :]]
    assert marks[0].detail == "gone: web, web, web and 4,997 more"
    await meta.close()


async def test_a_mark_never_shows_the_token_in_a_sources_name(tmp_path):
    meta, names = (
        SqliteMeta(tmp_path / "meta"),
        ["http://a/metrics?token=SECRET", "http://u:SECRET@b/?k=SECRET"],
    )
    new = audit_trail.marking(2, "me", "c", names, gone=False)
    assert "SECRET" not in new.detail
    old = replace(new, at_us=1, detail=f"missing: {', '.join(names)}")
    await meta.transact(put=audit_trail.puts("marks", [old, new]))
    shown = "missing: http://a/metrics?token=*, http://b/?k=*"
    assert [act.detail for act in await audit_trail.read_acts(meta)] == [shown, shown]
    await meta.close()


@pytest.mark.parametrize(
    "restored_s, ending",
    [
        (10, "UTC"),
        (-10, "had not heard of the restore"),
        (-86_400, "never took effect, as the restore came first"),
    ],
)
def test_a_restore_denies_only_what_no_node_can_have_run(restored_s, ending):
    record = end_by_restore(logs.new_record(), {}, logs.T0 + restored_s * logs.S)
    assert describe_version(record, record.versions[0]).endswith(ending)


def test_a_restore_says_on_what_the_end_of_treatment_rests():
    ended = SimpleNamespace(name="e", loss=end_by_restore(logs.new_record(), {}, logs.T0 + 10 * logs.S).loss)
    assert "unless an edit after the backup lengthened the lease" in standing(ended, "restored")


def test_a_backup_has_no_webhook(one_server, cli, tmp_path):
    experiment = create("eviction", {}, {}, block_us=60_000_000, blocks=600, lead_us=3_000_000_000)
    edit = {"experiment": experiment, "webhook": "https://hooks.invalid/secret"}
    assert Client().post("/v1/experiments/eviction/edit", edit)["webhook_changed"]
    cli("backup", tmp_path / "backup")
    saved = decode_record(BackupFolder(tmp_path / "backup").load().snapshot.entries["experiments/eviction"])
    assert (saved.experiment.seed, saved.webhook) == (experiment.seed, "")
