"""Two teams on one real server. Every name of team b's has the word `hidden`."""

import contextlib
import json
import time

import switchback
from switchback.config import load_config
from tests.observe.asking import DescribedApi
from tests.waiting import until

PAGES = "experiments", "fleet", "experiments/{name}", "clusters/{cluster}"
PAGES += ("experiments/{name}/clusters/{cluster}/blocks/{block}",)
FOR_THE_INSTALL = "/v1/clock", "/v1/homes", "/v1/credentials", "/v1/backup", "/metrics"


def file_of(folder, name, *clusters, duration="1h"):
    (file := folder / f"{name}.toml").write_text(
        f'name = "{name}"\nclusters = {json.dumps(clusters)}\nstart = "now"\nblock = "1s"\nseed = 1\n'
        f'duration = "{duration}"\nhold = "none"\nprimary = "x"\n[metrics]\nx.better = "lower"\n'
        'never_recorded.better = "lower"\n'
    )
    return file


def test_a_team_sees_and_changes_nothing_of_anothers(one_server, cli, tmp_path):
    def as_team(*words, **options):
        return cli("--config", tmp_path / "a.toml", *words, **options)

    cli("credentials", "issue", "admin", "--cluster", "a-*", "--out", tmp_path / "a.toml")
    config = load_config(tmp_path / "a.toml")
    api = DescribedApi(config.api[0], config.admin_token, config.tls())
    with contextlib.ExitStack() as stack:
        nodes = [
            stack.enter_context(switchback.connect(cluster, spool_dir=tmp_path / cluster))
            for cluster in ("a-1", "hidden-1", "hidden-2")
        ]

        def record():
            for node in nodes:
                assert node.wait_ready(60)
                node.begin().record(x=1)
                assert node.flush(60)

        record()
        ours = file_of(tmp_path, "ours", "a-1", "a-empty")
        assert "No node of a-1 records never_recorded" in as_team("apply", ours, check=False).stderr
        assert json.loads(cli("list", "--json").stdout) == []
        as_team("apply", "--no-check", ours)
        assert "Nothing changed" in as_team("apply", ours).stdout
        cli("create", file_of(tmp_path, "hidden", "hidden-1", "hidden-empty"))
        cli("create", file_of(tmp_path, "shared", "a-1", "hidden-2"))
        cli("apply", file_of(tmp_path, "hidden-unborn", "hidden-3"))
        cli("halt", "hidden-unborn", check=False)
        until(lambda: record() or len(json.loads(cli("blocks", "hidden", "--json").stdout)) > 4)

        seen = []
        for method, path in sorted(api.operations | {("GET", f"/v1/pages/{page}") for page in PAGES}):
            body = {} if method == "POST" else None
            if method == "GET":
                own = path.format(name="ours", cluster="a-1", block=0) + "?metric=x"
                status, _, text = api.answer(method, own)
                assert "hidden" not in text.replace(" hidden", ""), path  # The attribute of HTML
                assert (status == 403) == path.startswith(FOR_THE_INSTALL), path
                seen.append(text)
            elif path in ("/v1/pause", "/v1/alertmanager", "/v1/resume"):
                alerts = {"alerts": [{"status": "firing"}]} if "alert" in path else {}
                status, _, text = api.answer(method, path, alerts)
                assert status == 200 and "hidden" not in text, path
            elif "{name}" not in path and "{cluster}" not in path and path != "/v1/experiments":
                assert api.answer(method, path.format(id="x"), body)[0] == 403, path
            if ("{name}" in path or "{cluster}" in path) and not path.endswith("/apply"):
                for name in ["hidden"] + ["shared"] * (not path.endswith(("/halt", "/exposure", "/pause"))):
                    status = api.answer(method, path.format(name=name, cluster="hidden-1", block=0), body)[0]
                    assert status == (404 if "{name}" in path else 403), (path, name)
        assert api.answer("GET", "/v1/receipts?experiment=hidden")[0] == 404
        assert "hidden" not in api.answer("GET", "/v1/receipts?experiment=shared&explain=1")[2]
        assert '"pause"' not in cli("history", "hidden", "--json").stdout
        assert "a-empty" in "".join(seen) and "hidden-" not in "".join(seen)
        assert "hidden" not in as_team("status", check=False).stdout + as_team("history").stdout
        assert "hidden" not in as_team("results", "hiden", check=False).stderr
        for command in "apply", "create", "edit":
            for name, cluster in ("hidden", "a-1"), ("ours", "hidden-1"), ("new", "hidden-1"):
                assert as_team(command, file_of(tmp_path, name, cluster), check=False).returncode == 1
        for command in ["apply", "--no-check"], ["create"]:
            for name in "hidden", "hidden-unborn", "shared":
                said = as_team(*command, file_of(tmp_path, name, "a-1"), check=False).stderr
                assert " ".join(said.split()).endswith(f": {name} is taken. Choose a new name."), said
        done = as_team("pause", "shared", check=False)
        assert done.returncode == 1 and "does not cover" in done.stderr and "hidden" not in done.stderr
        as_team("pause", "shared", "--cluster", "a-*")
        as_team("halt", "shared", "--reason", "it hurts <us>")
    states = {
        each["name"]: (each["state"], each["version"]) for each in json.loads(cli("list", "--json").stdout)
    }
    assert states["hidden"] == states["ours"] == ("running", 1) and states["shared"][0] == "halted"
    assert "it hurts <us>" in cli("history", "shared").stdout


def test_a_job_does_not_ship_what_somebody_halted(one_server, cli, tmp_path):
    file = file_of(tmp_path, "good", "a", "b")
    text = file.read_text().replace('never_recorded.better = "lower"\n', "")
    file.write_text(f'washout = "200ms"\nsettles_within = "200ms"\nauto_halt = false\n{text}')
    with contextlib.ExitStack() as stack:
        nodes = [stack.enter_context(switchback.connect(each, spool_dir=tmp_path / each)) for each in "ab"]
        assert all(node.wait_ready(60) for node in nodes)
        cli("apply", file)
        for _ in range(3000):
            time.sleep(0.01)
            for request in (node.begin() for node in nodes):
                request.record(x=20 if request.arm("good") == "treatment" else 30)
    cli("halt", "good", "--reason", "an incident")
    for options in ["--wait"], []:
        done = cli("results", "good", *options, "--exit-code", "--json", check=False)
        withheld = json.loads(done.stdout)["verdict"] == "withheld"
        assert done.returncode == (12 if withheld else 11), done.stdout


def test_a_job_applies_a_file_and_waits_for_its_last_seal(one_server, cli, tmp_path):
    cli("apply", file_of(tmp_path, "short", "a", duration="2s"))
    done = cli("results", "short", "--wait", "--exit-code", "--json", check=False)
    assert done.returncode in (11, 12) and not json.loads(done.stdout)["running"]
    assert len(json.loads(cli("blocks", "short", "--json").stdout)) == 2
    cli("apply", file_of(tmp_path, "long", "a"))
    cli("halt", "long")
    assert "Halted" in cli("results", "long", "--wait").stdout
