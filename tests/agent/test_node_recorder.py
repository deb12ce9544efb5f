"""The Node.js example's recorder, with `fetch` replaced."""

import json
import subprocess

import pytest

from tests.agent.rig import ROOT, program

SCRIPT = """
const { Recorder } = await import(process.argv[1]);
const seen = new Set();
globalThis.fetch = async (_, { body }) => {
  if (!seen.has(body)) return seen.add(body), new Response("", { status: Number(process.argv[2]) });
  return console.log(body), new Response("", { status: 202 });
};
performance.now = () => 0;
const recorder = new Recorder("");
if (process.argv[3] === "1") recorder.record({ errorCode: "GENERAL" }, { ms: 1 });
await recorder.close();
"""


@pytest.mark.parametrize(("status", "rows"), [(408, 1), (503, 0)])
def test_the_node_example_sends_its_last_rows_and_its_closing_call_again(status, rows):
    command = program("node"), "--input-type=module", "-e", SCRIPT, ROOT / "examples/node/recorder.js"
    *_, last = map(json.loads, subprocess.check_output([*command, str(status), str(rows)]).splitlines())
    assert last["closing"] and len(last["measurements"]) == rows
