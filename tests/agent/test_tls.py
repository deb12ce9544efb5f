"""An agent's ports off loopback."""

import ssl
from contextlib import suppress

import pytest
from click.testing import CliRunner
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
    load_pem_private_key,
)

from switchback.cli.agent import agent
from switchback.deploy.certificates import issue_for_agents, new_authority
from switchback.errors import InputError
from switchback.service.renewing import RenewingTls


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        ("--listen [::]:8016", "token in clear"),
        ("--otlp 0.0.0.0:4318", "token in clear"),
        ("--listen 8016 --monitor 0.0.0.0:8017", "token in clear"),
        ("--prometheus http://store --monitor 0.0.0.0:8017", "token in clear"),
        ("--prometheus http://store --monitor 0.0.0.0:8017 --no-tls", "SWITCHBACK_CONFIG is not set"),
        ("--listen [::]:8016 --key k", "needs --certificate"),
        ("--listen [::]:8016 --certificate absent", "Cannot use the certificate"),
        ("--listen [::]:8016 --no-tls", "SWITCHBACK_CONFIG is not set"),
    ],
)
def test_an_agent_takes_no_token_in_clear_unless_it_is_told_to(monkeypatch, arguments, complaint):
    monkeypatch.setenv("SWITCHBACK_AGENT_TOKEN", "secret")
    for name in "SWITCHBACK_CONFIG", "SWITCHBACK_AGENT_NO_TLS":
        monkeypatch.delenv(name, raising=False)
    with pytest.raises(InputError, match=complaint):
        CliRunner().invoke(agent, ["--cluster", "a", *arguments.split()], catch_exceptions=False)


def test_a_renewed_certificate_is_shown_once_its_key_has_come_though_that_is_of_another_type(tmp_path):
    authority, files = new_authority(), (tmp_path / "tls.crt", tmp_path / "tls.key")
    old, key = issue_for_agents(authority, "*.lab.svc"), rsa.generate_private_key(65537, 2048)
    files[0].write_text(old.certificate), files[1].write_text(old.key)
    serving, calling = RenewingTls(*files), ssl.create_default_context(cadata=authority.certificate)

    def shown(name="agent.lab.svc"):
        up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
        caller = calling.wrap_bio(down, up, server_hostname=name)
        for end in 3 * (caller, serving.wrap_bio(up, down, server_side=True)):
            with suppress(ssl.SSLWantReadError):
                end.do_handshake()
        return x509.load_der_x509_certificate(caller.getpeercert(binary_form=True))

    like = shown()
    dates = (each.replace(tzinfo=None) for each in (like.not_valid_before_utc, like.not_valid_after_utc))
    draft = x509.CertificateBuilder(
        like.issuer, like.subject, key.public_key(), 7, *dates, [*like.extensions]
    )
    new = draft.sign(load_pem_private_key(authority.key.encode(), None), hashes.SHA256())
    files[0].write_bytes(new.public_bytes(Encoding.PEM))
    assert shown() == like
    files[1].write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
    assert shown() == new
    for server in "switchback", "switchback-0.switchback.lab.svc":
        with pytest.raises(ssl.SSLCertVerificationError):
            shown(server)
