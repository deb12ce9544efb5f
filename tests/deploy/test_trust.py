"""Changes to what is trusted, and long lists of authorities."""

import ssl
import threading
from contextlib import suppress
from socket import create_server

import msgspec
import pytest
from cryptography.x509 import load_pem_x509_certificate

from switchback.deploy import rotation
from switchback.deploy.certificates import issue, issue_for_agents, new_authority
from switchback.deploy.install import Install
from switchback.deploy.kubernetes import fitted, secrets_of, servers_of
from switchback.deploy.machines import make_bundles, parse_server
from switchback.deploy.manifest import Manifest
from switchback.deploy.ports import free_ports
from switchback.deploy.remote import fetch
from switchback.errors import UnavailableError
from switchback.node.spool.orphans import cluster_spools_path
from switchback.schedule.durations import instant_us
from switchback.segments.bucket import Bucket
from switchback.server.certificate import certificate_ends_us
from tests.deploy.test_changes import run_machine
from tests.storage.tls import Tls
from tests.waiting import until

SERVERS = servers_of("switchback", "lab", 3)


@pytest.mark.parametrize("first_trusted", [False, True])
def test_clients_find_their_spools_whatever_the_install_comes_to_trust(tmp_path, monkeypatch, first_trusted):
    def spools(install):
        assert install.config.tls().get_ca_certs()
        return cluster_spools_path(tmp_path, install.config.authority, "c")

    monkeypatch.setattr(rotation, "_settled", Install.manifest)
    install, other = Install(tmp_path / "prod"), Install(tmp_path / "other")
    own = new_authority().certificate if first_trusted else ""
    for each in install, other:
        make_bundles(each, SERVERS, own_authority=own)
    first, authority = spools(install), install.config.authority
    make_bundles(install, SERVERS, own_authority=own)
    assert install.config.authority == authority
    for _ in range(4):
        rotation.rotate_certificates(install)
        assert spools(install) == first
    make_bundles(install, SERVERS, own_authority=new_authority().certificate)
    install.config_path.unlink()
    install.manifest().save(install.folder)
    assert spools(install) == first != spools(other)


def test_a_step_that_was_interrupted_is_finished_and_not_skipped(tmp_path, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    install = Install(tmp_path)
    Manifest.new(local=True).with_servers(SERVERS).save(tmp_path)
    monkeypatch.setattr(rotation, "_settled", Install.manifest)
    for step in 1, 2, 3:
        monkeypatch.setattr(Install, "apply", interrupt)
        with pytest.raises(KeyboardInterrupt):
            rotation.rotate_certificates(install)
        trusted = install.manifest().trusted
        monkeypatch.setattr(Install, "apply", lambda *_: None)
        assert (rotation.rotate_certificates(install), install.manifest().trusted) == (step, trusted)


def test_the_secrets_fit_though_the_store_is_trusted_through_a_systems_whole_list(tmp_path, monkeypatch):
    tls, serving = Tls(tmp_path), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    serving.load_cert_chain(tls.certificate, tls.key)
    roots = [new_authority().certificate for _ in range(300)]
    roots.insert(111, tls.authority.read_text())

    def serve():
        with suppress(OSError):
            while True:
                with listener.accept()[0] as connection, suppress(OSError):
                    serving.wrap_socket(connection, server_side=True).close()

    with create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        endpoint = f"https://127.0.0.1:{listener.getsockname()[1]}"
        names = dict.fromkeys(("name", "region", "access_key_id", "secret_access_key"), "made-up")
        bucket = fitted(Bucket(endpoint=endpoint, prefix="", authority="# Roots\n".join(roots), **names))
    assert bucket.authority == roots[111]
    monkeypatch.setattr(Manifest, "with_bucket", lambda self, s3: msgspec.structs.replace(self, s3=s3))
    make_bundles(install := Install(tmp_path / "prod"), SERVERS, bucket)
    assert len(msgspec.json.encode(secrets_of(install, "switchback", "lab"))) < 256 << 10


def test_only_the_install_s_servers_can_open_etcd_or_a_launcher(install, tmp_path_factory):
    shared, ports = new_authority(), []
    for _ in range(3):
        ports.append(free_ports(ports))
    servers = [parse_server(f"s{n}=127.0.0.1:{port}") for n, port in enumerate(ports, 1)]
    manifest = make_bundles(install, servers, own_authority=shared.certificate)
    for server in servers:
        run_machine(install, server.name)
    install.wait_ready([server.name for server in servers])

    def showing(identity):
        (file := tmp_path_factory.mktemp("caller") / "identity").write_text(
            identity.certificate + identity.key
        )
        (tls := install.config.tls()).load_cert_chain(file)
        return tls

    strangers = issue(shared, "127.0.0.1"), issue_for_agents(manifest.authority, "127.0.0.1")
    for url in (
        server.etcd_url + "/version",
        server.etcd_peer_url + "/version",
        server.launcher_url + "/state",
    ):
        until(lambda url=url: fetch(showing(manifest.identities["s1"]), url))
        for stranger in strangers:
            with pytest.raises(UnavailableError):
                fetch(showing(stranger), url)


def test_only_the_install_s_own_authority_opens_etcd(tmp_path):
    manifest = make_bundles(install := Install(tmp_path), SERVERS, own_authority=new_authority().certificate)
    (bundle := install.bundle(SERVERS[0].name)).write_admitted()
    assert bundle.admitted_file.read_text() == manifest.private_authority


def test_a_server_knows_when_a_certificate_of_your_own_expires(tmp_path):
    make_bundles(install := Install(tmp_path / "prod"), SERVERS)
    bundle = install.bundle(SERVERS[0].name)
    assert certificate_ends_us(bundle.settings(tmp_path / "data", "127.0.0.1")) is None
    for link in bundle.own_files:
        link.symlink_to(bundle.identity_file)
    ends = load_pem_x509_certificate(bundle.identity_file.read_bytes()).not_valid_after_utc
    assert certificate_ends_us(bundle.settings(tmp_path / "data", "127.0.0.1")) == instant_us(ends)
