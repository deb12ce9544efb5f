"""Real etcd members on loopback, which a test may pause and kill."""

import subprocess
from pathlib import Path

from switchback.deploy.etcd.program import environment, find_etcd
from switchback.deploy.ports import free_ports
from tests.storage.tls import Tls


class Members:
    def __init__(self, folder: Path, count: int) -> None:
        self.tls = Tls(folder)
        ports = [free_ports(()) for _ in range(count)]
        self.endpoints = [f"https://127.0.0.1:{port}" for port in ports]
        peers = [f"http://127.0.0.1:{port + 1}" for port in ports]
        self.processes = []
        for index, (client, peer) in enumerate(zip(self.endpoints, peers, strict=True)):
            flags = {
                "name": f"m{index}",
                "data-dir": folder / f"m{index}",
                "listen-client-urls": client,
                "advertise-client-urls": client,
                "listen-peer-urls": peer,
                "initial-advertise-peer-urls": peer,
                "initial-cluster": ",".join(f"m{at}={url}" for at, url in enumerate(peers)),
                "cert-file": self.tls.certificate,
                "key-file": self.tls.key,
                "trusted-ca-file": self.tls.authority,
                "client-cert-auth": "true",
            }
            command = [
                find_etcd().path,
                *(f"--{flag}={value}" for flag, value in flags.items()),
            ]
            with (folder / f"m{index}.log").open("w") as log:
                self.processes.append(subprocess.Popen(command, stdout=log, stderr=log, env=environment()))

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
