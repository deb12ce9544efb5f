"""What tells one cache's driver with no name from another's."""

import sys
from pathlib import Path

from switchback.node.running import this_launch
from switchback.wire.batch import decode_batch
from tests.node.processes import run


def test_a_command_is_its_program_s_name_and_its_arguments(monkeypatch):
    def command(*argv):
        monkeypatch.setattr(sys, "argv", list(argv))
        return this_launch(Path("/spool")).command

    assert command("/releases/1/drive.py", "6379") == command("/releases/2/drive.py", "6379")
    assert len({command("drive.py", "6379"), command("drive.py", "6380"), command("\udcff"), command()}) == 4


def test_children_and_grandchildren_name_the_stream_that_connected(platform):
    program = """
node = switchback.connect("cache-01", role="cache", on_flip=lambda *_: None)
print(node.stats().stream, flush=True)
for _ in range(3):
    assert node.wait_ready(90)
    if os.fork():
        os.wait()
        break
"""
    first = run(program).stdout.strip()
    parents = {
        key: {cache.driver.launch.forked_from for cache in caches if cache and cache.driver}
        for key, stream in platform.streams.items()
        if (caches := [decode_batch(batch).cache for batch in stream.batches.values()])
    }
    assert parents.pop(first) == {""} and set().union(*parents.values()) == {first} and len(parents) >= 2
