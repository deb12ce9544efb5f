"""A rotated token whose grace has run out."""

import shutil

import switchback
from tests.agent.rig import Agent
from tests.waiting import until


def test_status_names_the_denial_and_nodes_read_their_file_again(rig, monkeypatch):
    def attention():
        return rig.json("status")["attention"]

    old, new = rig.folder / "node.toml", rig.folder / "new.toml"
    issued = rig.json("credentials", "issue", "node", "--cluster", "*", "--label", "apps", "--out", old)
    rig.create(block="1s", clusters=("a",), arms="control = {}\ntreatment = {}")
    with monkeypatch.context() as patch:
        patch.setenv("SWITCHBACK_CONFIG", str(old))
        Agent(rig, "--cluster", "a", "--name", "sidecar", "--listen", 0)
    with switchback.connect("a", config=old, name="app") as node:
        assert node.wait_ready(60)
        rig.cli("credentials", "rotate", issued["id"], "--grace", "1s", "--out", new)
        until(
            lambda: any("token of app, sidecar in a is denied: apps" in each["text"] for each in attention())
        )
        node.begin().record(x=1)
        until(lambda: any(block["overdue"] and block["later"] > 8 for block in rig.json("status")["waiting"]))
        assert not any("mark" in each["command"] for each in attention())
        shutil.copy(new, old)
        assert node.flush(60)
        until(lambda: [each["connected"] for each in rig.json("nodes", "a")] == [True, True])
