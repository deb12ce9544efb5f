"""Calls to real servers and agents, each checked against the description that they serve."""

import http.client
import json
import re
import subprocess
from contextlib import closing
from urllib.parse import urlsplit

from jsonschema import Draft202012Validator
from openapi_spec_validator import OpenAPIV31SpecValidator
from prometheus_client.parser import text_string_to_metric_families

from tests.agent.rig import ROOT, program
from tests.waiting import until

EXAMPLES = ROOT / "examples/prometheus"
DOCS = ROOT / "docs/reference.md"


class Api:
    def __init__(self, url, token="", tls=None):
        self._address, self._token, self._tls = urlsplit(url).netloc, token, tls

    def send(self, method, path, body=None, token=None):
        """The status, the content type and the text."""
        if self._tls:
            connection = http.client.HTTPSConnection(self._address, timeout=60, context=self._tls)
        else:
            connection = http.client.HTTPConnection(self._address, timeout=60)
        headers = {"Authorization": f"Bearer {self._token if token is None else token}"}
        with closing(connection):
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            return (
                response.status,
                response.headers.get_content_type(),
                response.read().decode(errors="replace"),
            )

    def answer(self, *request):
        """The same, once it is not 503, on which every client asks again."""
        return until(lambda: (sent := self.send(*request))[0] != 503 and sent)

    def scrape(self):
        status, _, text = self.send("GET", "/metrics")
        assert status == 200, text
        return text


class DescribedApi(Api):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.document = json.loads(self.send("GET", "/openapi.json")[2])
        OpenAPIV31SpecValidator(self.document).validate()
        self.operations = {(m.upper(), path) for path, item in self.document["paths"].items() for m in item}
        self.succeeded = set()

    def ask(self, method, template, body=None, token=None, query="", **names):
        """The status and the answer, which must fit the description. So must a body that was accepted."""
        operation = self.document["paths"][template][method.lower()]
        path = f"{template.format(**names)}?{query}"
        status, kind, text = self.answer(method, path, body, token)
        response = operation["responses"].get(str(status)) or operation["responses"][f"{status // 100}XX"]
        values = [text] if "json" not in kind else [json.loads(line) for line in text.splitlines() if line]
        for value in values:
            self._check(value, response["content"][kind]["schema"])
        if status < 300:
            self.succeeded.add((method, template))
            if body is not None:
                self._check(body, operation["requestBody"]["content"]["application/json"]["schema"])
        return status, values[-1]

    def _check(self, value, schema):
        Draft202012Validator({**schema, "components": self.document["components"]}).validate(value)


def samples(text, name, **labels):
    return [
        sample
        for family in text_string_to_metric_families(text)
        for sample in family.samples
        if sample.name == f"switchback_{name}" and labels.items() <= sample.labels.items()
    ]


def values(text, name, **labels):
    return [sample.value for sample in samples(text, name, **labels)]


def promtool(*arguments, **options):
    result = subprocess.run([program("promtool"), *arguments], capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


def check_names(text, *, agent):
    """The scrape follows the conventions, and the alerts and the docs have its names."""
    promtool("check", "metrics", input=text)

    def ours(source):
        names = {name.removesuffix("_bucket") for name in re.findall(r"\bswitchback_\w+", source)}
        return {name for name in names if name.startswith("switchback_agent_") == agent}

    served = ours("\n".join(re.findall(r"^# TYPE (\w+)", text, re.MULTILINE)))
    served |= ours("switchback_cluster_cache_trouble")  # It has a series only while a cache is in trouble.
    served |= ours("switchback_agent_store_read")  # Only an agent that reads a central store has it.
    assert ours((EXAMPLES / "alerts.yml").read_text()) <= served
    assert ours(DOCS.read_text()) == served
