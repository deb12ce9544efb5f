"""What the command makes of a server that could not read all the rows of lost blocks."""

from contextlib import nullcontext
from types import SimpleNamespace

import msgspec
import pytest

from switchback.api.scans import Chunk, Exported
from switchback.cli import scanner
from switchback.cli.scans import export
from switchback.errors import UnavailableError


@pytest.mark.parametrize("second", ["damaged", "whole"])
def test_it_tries_the_others_and_else_keeps_the_files_and_fails(tmp_path, monkeypatch, second):
    def lines(server, _):
        yield msgspec.json.encode(Chunk("raw", server.encode()))
        yield msgspec.json.encode(Exported("c", 1, 1, 0, unread="no copy" if server == "damaged" else None))

    config = SimpleNamespace(api=["damaged", second], ingest=[], regions_by_address={})
    client = SimpleNamespace(config=config, patience_s=0, get=lambda *_, **__: ["c"], lines=lines)
    monkeypatch.setattr(scanner, "Client", lambda: client)
    with pytest.raises(UnavailableError, match="c: no copy") if second == "damaged" else nullcontext():
        export.callback("e", tmp_path, (), None, False)
    assert (tmp_path / "raw/e@c.parquet").read_text() == second
