"""Giving new S3 keys to a server whose old ones have been withdrawn."""

from unittest.mock import MagicMock

import msgspec
import pytest
from msgspec.structs import replace

from switchback.deploy import install as installs
from switchback.deploy.machines import make_bundles, parse_server
from switchback.segments.bucket import parse_bucket


@pytest.mark.parametrize(
    "looks_while_ready", [0, 1, 100], ids=["withdrawn", "withdrawn meanwhile", "still good"]
)
def test_up_restarts_a_server_that_its_old_keys_make_unready(tmp_path, monkeypatch, looks_while_ready):
    old = parse_bucket("https://s3.invalid/data", {"AWS_ACCESS_KEY_ID": "old", "AWS_SECRET_ACCESS_KEY": "s"})
    manifest = make_bundles(
        install := installs.Install(tmp_path / "prod"), [parse_server(f"{n}={n}.invalid") for n in "abc"]
    )
    replace(manifest, s3=old).save(install.folder)
    for bundle in map(install.bundle, "abc"):
        bundle.settings_file.write_bytes(msgspec.toml.encode(bundle.settings(tmp_path, "")))
        bundle.log_file.touch()
    stopped, events, answers = [], [], iter([None] * 3 * looks_while_ready)

    def stop(name):
        stopped.append(name)
        events.append(name.upper())

    def not_ready(_, server):
        events.append(server.name)
        return None if server.name in stopped else next(answers, "403")

    monkeypatch.setattr(install, "stop", stop)
    monkeypatch.setattr(install, "start", lambda *_: {})
    for name in "send", "_await_strays":
        monkeypatch.setattr(install, name, MagicMock())
    for name in "check_not_copies", "is_claimed":
        monkeypatch.setattr(installs, name, MagicMock())
    monkeypatch.setattr(
        installs,
        "launcher_state",
        lambda _, server, *__: MagicMock(
            etcd_misfit=False,
            has_etcd=True,
            fingerprint=server.name in stopped and install.bundle(server.name).fingerprint(),
        ),
    )
    monkeypatch.setattr(installs, "not_ready", not_ready)
    install.apply(replace(manifest, s3=replace(old, access_key_id="new")), timeout_s=-1)
    assert stopped == ["a", "b", "c"]
    if looks_while_ready == 100:  # Servers that work restart in turn, each once all three are ready.
        assert "".join(events) == "abcAabcBabcCabc"
