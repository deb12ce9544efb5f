"""A stand-in server on real TLS, for tests that need real threads, files and processes."""

import asyncio
import contextlib
import signal
import ssl
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import pytest

from switchback.clock import SECOND_US
from switchback.config import CONFIG_VARIABLE, ClientConfig
from switchback.deploy.certificates import issue, new_authority
from switchback.node.spool.orphans import SPOOL_VARIABLE
from tests.node.servers import Platform, Session


@pytest.fixture(autouse=True)
def spools(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    monkeypatch.setenv(SPOOL_VARIABLE, str(tmp_path / "spools"))
    return tmp_path / "spools"


@pytest.fixture(autouse=True)
def usual_signals() -> Iterator[None]:
    """Under `nohup`, or in the background, some are ignored, and these tests' programs would inherit that."""
    usual = {signal.SIGHUP: signal.SIG_DFL, signal.SIGINT: signal.default_int_handler}
    ignored = [number for number in usual if signal.getsignal(number) == signal.SIG_IGN]
    for number in ignored:
        signal.signal(number, usual[number])
    yield
    for number in ignored:
        signal.signal(number, signal.SIG_IGN)


@pytest.fixture
def platform(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Platform]:
    platform = Platform(lambda: time.time_ns() // 1000, block_us=SECOND_US // 2)
    platform.commit_s = 0.01
    authority = new_authority()
    identity = issue(authority, "127.0.0.1")
    (tmp_path / "server.pem").write_text(identity.certificate + identity.key)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "server.pem")

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        def write(data: bytes) -> None:
            if threading.current_thread() is not thread:  # OpenSSL crashes if two threads write at once.
                loop.call_soon_threadsafe(write, data)
            elif not writer.is_closing():
                writer.write(data)

        session = Session(platform, write)
        with contextlib.suppress(OSError, asyncio.CancelledError):
            while data := await reader.read(1 << 16):
                session.feed(data)
        session.hung_up = True
        writer.transport.abort()

    with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
        server = runner.run(asyncio.start_server(serve, "127.0.0.1", 0, ssl=context))
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        config = ClientConfig(ingest=(address,), api=(), authority=authority.certificate, node_token="token")
        (tmp_path / "client.toml").write_bytes(msgspec.toml.encode(config))
        monkeypatch.setenv(CONFIG_VARIABLE, str(tmp_path / "client.toml"))
        loop = runner.get_loop()
        thread = threading.Thread(target=loop.run_forever)
        thread.start()
        yield platform
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        server.close()
    assert not platform.violations
