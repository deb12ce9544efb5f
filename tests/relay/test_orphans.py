"""Workers that a dead client forked on treatment are not forgotten when the relay starts again."""

import fcntl
from types import SimpleNamespace
from unittest.mock import Mock

from switchback.node.relayed.protocol import PROTOCOL, Hello
from switchback.relay.files import Record, ServedFile
from switchback.relay.inheritance import Inheritance, files_by_cluster
from switchback.relay.waiting import has_children


def test_each_later_relay_finds_the_file_that_they_hold(tmp_path):
    file = ServedFile.create(tmp_path, Record(Hello(PROTOCOL, "eu.1", "job", 1), "", ""))
    with open(file.path, "rb") as worker:
        fcntl.flock(worker, fcntl.LOCK_SH)
        file.keep_for_children()
        file.remove()
        for _ in range(2):
            stream = Mock(clients=SimpleNamespace(orphans=[]))
            Inheritance(files_by_cluster(tmp_path)["eu.1"], tmp_path).give_to(stream, "", 0)
            (orphan,) = stream.clients.orphans
            assert has_children(orphan.descriptor)
    assert not has_children(orphan.descriptor)
    orphan.remove()
    assert not list(tmp_path.iterdir())
