"""Values that look like numbers stay text."""

import re
import subprocess

import pytest

from tests.agent.rig import ROOT, program


def render(*options):
    command = [program("helm"), "template", ROOT / "charts/switchback", "--set=image.repository=x", *options]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize("tag", ["20270108", "0", "0.50", "0123456", "1e10", "v1"])
def test_a_tag_is_used_as_it_was_typed(tag):
    assert set(re.findall(r'image: "(.*)"', render(f"--set=image.tag={tag}").stdout)) == {f"x:{tag}"}


@pytest.mark.parametrize("tag", ["0.50", "20270108", "0123456"])
def test_a_tag_that_yaml_has_made_a_number_is_refused(tmp_path, tag):
    (tmp_path / "values.yaml").write_text(f"image: {{tag: {tag}}}")
    assert "Put image.tag in quotes" in render("-f", tmp_path / "values.yaml").stderr


@pytest.mark.parametrize("count", [1, 3])
def test_a_lone_server_s_notes_outlast_its_pod(count):
    text = render("--name-template=sb", f"--set=servers.count={count}").stdout
    (kind,) = re.findall(r"- name: work\n +(\w+)", text)
    assert kind == ("persistentVolumeClaim" if count == 1 else "emptyDir")
    assert text.count("ame: sb-work") == (2 if count == 1 else 0)


def test_only_the_servers_get_a_capability_and_only_if_it_is_allowed():
    agent = "--set=agents.a.args={--cluster,a}"
    assert "SYS_PTRACE" not in render(agent).stdout
    text = render(agent, "--set=servers.allowPtrace=true").stdout
    assert text.count("capabilities: {drop: [ALL], add: [SYS_PTRACE]}") == 1 < text.count("capabilities")
