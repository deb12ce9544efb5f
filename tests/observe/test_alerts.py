"""The example configuration, as Prometheus's own tool judges it."""

import json
import re
import shutil

from tests.observe.asking import DOCS, EXAMPLES, promtool


def test_the_configuration_is_valid_and_the_alerts_fire_when_they_should(tmp_path):
    folder = shutil.copytree(EXAMPLES, tmp_path / "prometheus")
    for name in "reader-token", "agent-token", "agent-authority.pem", "authority.pem":
        (folder / name).touch()
    promtool("check", "config", "prometheus.yml", cwd=folder)
    promtool("test", "rules", "alerts_test.yml", cwd=folder)


def test_every_alert_is_tested_and_says_what_to_do():
    def alerts(file):
        return set(re.findall(r"\bSwitchback[A-Z]\w+", file.read_text()))

    runbook = DOCS.with_name("runbook.md")
    assert alerts(EXAMPLES / "alerts.yml") == alerts(EXAMPLES / "alerts_test.yml") == alerts(runbook)


def test_the_dashboard_asks_valid_queries_about_documented_metrics(tmp_path):
    panels = json.loads((EXAMPLES.parent / "grafana" / "switchback.json").read_text())["panels"]
    queries = [
        target["expr"].replace("$__rate_interval", "1m") for each in panels for target in each["targets"]
    ]
    rules = [{"record": f"panel{index}", "expr": query} for index, query in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "panels", "rules": rules}]}))
    promtool("check", "rules", "rules.yml", cwd=tmp_path)
    names = {name.removesuffix("_bucket") for name in re.findall(r"switchback_\w+", " ".join(queries))}
    assert names and names <= set(re.findall(r"switchback_\w+", DOCS.read_text()))
