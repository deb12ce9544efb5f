"""A real S3 server: SeaweedFS on loopback, with TLS, made-up keys and telemetry off."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from obstore.store import S3Store

from switchback.deploy.certificates import issue, new_authority
from switchback.deploy.ports import free_ports
from switchback.errors import InputError
from switchback.segments.bucket import Bucket, parse_bucket
from switchback.segments.s3 import check_bucket

BUCKET = "segments"
KEY_ID, SECRET = "made-up-id", "made-up-secret"
_SET_UP = f"s3.bucket.create -name {BUCKET}\n"
_PARTS = ("master", "volume", "filer", "s3")


class Seaweed:
    process: subprocess.Popen[bytes]

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self._program = shutil.which("weed", path=f"{Path(sys.executable).parent}:{os.environ['PATH']}") or ""
        assert self._program, "Run `make seaweedfs`."
        first = free_ports(())
        self._ports = {part: first + number for number, part in enumerate(_PARTS)}
        self.metrics_port = first + 2 * len(_PARTS)
        self.endpoint = f"https://127.0.0.1:{self._ports['s3']}"
        self.url = f"{self.endpoint}/{BUCKET}/fares"
        self.environment = {
            "AWS_ACCESS_KEY_ID": KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET,
            "AWS_SESSION_TOKEN": "",
            "AWS_REGION": "us-east-1",
            "AWS_CA_BUNDLE": str(folder / "authority.pem"),
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        authority = new_authority()
        identity = issue(authority, "127.0.0.1")
        user = {
            "name": "switchback",
            "credentials": [{"accessKey": KEY_ID, "secretKey": SECRET}],
            "actions": ["Read", "Write", "List"],
        }
        (folder / "data").mkdir(parents=True)
        (folder / "authority.pem").write_text(authority.certificate)
        (folder / "identity.pem").write_text(identity.certificate + identity.key)
        (folder / "users.json").write_text(json.dumps({"identities": [user]}))

    @property
    def bucket(self) -> Bucket:
        return parse_bucket(self.url, self.environment)

    def client(self, folder: str) -> S3Store:
        """For looking at an install's objects, and damaging them."""
        return S3Store(
            BUCKET,
            prefix=f"fares/{folder}",
            endpoint=self.endpoint,
            access_key_id=KEY_ID,
            secret_access_key=SECRET,
            client_options={"root_certificate": self.bucket.authority},
        )

    def start(self) -> None:
        flags = {
            "ip": "127.0.0.1",
            "ip.bind": "127.0.0.1",
            "metricsPort": self.metrics_port,
            "dir": "data",
            "master.telemetry": "false",
            "master.peers": "none",
            "master.volumeSizeLimitMB": 1024,
            "volume.max": 64,
            "filer.localSocket": "filer.sock",
            "s3": "true",
            "s3.config": "users.json",
            "s3.cert.file": "identity.pem",
            "s3.key.file": "identity.pem",
            "s3.localSocket": "s3.sock",
            "s3.port.iceberg": 0,
            **{f"{part}.port": port for part, port in self._ports.items()},
            **{f"{part}.port.grpc": port + len(_PARTS) for part, port in self._ports.items()},
        }
        with (self.folder / "log").open("ab") as log:
            command = [self._program, "server", *(f"-{flag}={value}" for flag, value in flags.items())]
            self.process = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)

    def make_bucket(self) -> None:
        master, filer = (
            f"127.0.0.1:{self._ports[part]}.{self._ports[part] + len(_PARTS)}" for part in ("master", "filer")
        )
        deadline_s = time.monotonic() + 120
        while True:
            subprocess.run(
                [self._program, "shell", f"-master={master}", f"-filer={filer}"],
                input=_SET_UP,
                text=True,
                capture_output=True,
                cwd=self.folder,
                timeout=120,
            )
            with contextlib.suppress(InputError):
                for _ in range(20):  # For its first 15 s, it may take one write and then stall.
                    check_bucket(self.bucket, "ready")
                return
            assert self.process.poll() is None and time.monotonic() < deadline_s, self.log()

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        for part, port in self._ports.items():  # No flag moves these.
            Path(f"/tmp/seaweedfs-{part}-grpc-{port + len(_PARTS)}.sock").unlink(missing_ok=True)

    def log(self) -> str:
        return (self.folder / "log").read_text(errors="replace")[-3000:]


@contextlib.contextmanager
def running(folder: Path) -> Iterator[Seaweed]:
    seaweed = Seaweed(folder)
    seaweed.start()
    try:
        seaweed.make_bucket()
        yield seaweed
    finally:
        seaweed.kill()
