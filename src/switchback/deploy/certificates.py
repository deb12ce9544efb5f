"""The install's private authority, and the certificates that it gives to servers.

They are valid at any date, since a machine with a wrong clock must still connect. Trust ends by rotation.
They have no CommonName, which etcd's JSON gateway may take for a user's name and refuse.
"""

import ipaddress
import secrets
import ssl
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    NoEncryption,
    PrivateFormat,
    load_pem_private_key,
)
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from switchback.config import TLS_NAME, trusting
from switchback.errors import InputError
from switchback.wire.addresses import is_ip


class Identity(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Both as PEM."""

    certificate: str
    key: str


def new_authority() -> Identity:
    key = ec.generate_private_key(ec.SECP256R1())
    name = _name(f"Switchback authority {secrets.token_hex(4)}")
    draft = _draft(name, key, authority=True).issuer_name(name)
    return _identity(draft.sign(key, hashes.SHA256()), key)


def issue(authority: Identity, *hosts: str) -> Identity:
    """A certificate for both ends of a connection."""
    uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    return _issue(authority, "Switchback server", uses, TLS_NAME, *hosts)


def issue_for_agents(authority: Identity, *hosts: str) -> Identity:
    """It can neither pass for a server's, nor open etcd."""
    return _issue(authority, "Switchback agent", [ExtendedKeyUsageOID.SERVER_AUTH], *hosts)


def _issue(authority: Identity, holder: str, uses: list[x509.ObjectIdentifier], *hosts: str) -> Identity:
    signer = load_pem_private_key(authority.key.encode(), None)
    assert isinstance(signer, ec.EllipticCurvePrivateKey)
    key = ec.generate_private_key(ec.SECP256R1())
    names = [
        x509.IPAddress(ipaddress.ip_address(host)) if is_ip(host) else x509.DNSName(host) for host in hosts
    ]
    draft = (
        _draft(_name(holder), key, authority=False)
        .issuer_name(x509.load_pem_x509_certificate(authority.certificate.encode()).subject)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), False)
    )
    return _identity(draft.sign(signer, hashes.SHA256()), key)


def read_authorities(file: Path) -> str:
    """The operator's own, as PEM, without whatever else the file has."""
    try:
        found = x509.load_pem_x509_certificates(file.read_bytes())
    except (OSError, ValueError) as error:
        raise InputError(f"Cannot read certificates in PEM from {file}: {error}") from error
    return "".join(each.public_bytes(Encoding.PEM).decode() for each in found)


def check_own_certificate(certificate: Path, key: Path, authority: Path, host: str) -> None:
    """Shake hands with itself, under each name by which a server is called."""
    try:
        ends = [trusting(purpose, cafile=authority) for purpose in ssl.Purpose]
        ends[1].load_cert_chain(certificate, key)
        for name in TLS_NAME, host:
            up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
            caller = ends[0].wrap_bio(down, up, server_hostname=name)
            for side in 3 * (caller, ends[1].wrap_bio(up, down, server_side=True)):
                with suppress(ssl.SSLWantReadError):
                    side.do_handshake()
    except (OSError, ValueError) as error:
        raise InputError(
            f"Cannot use {certificate} with {key}: {error}. It needs the names {TLS_NAME} and {host}, "
            "server authentication, and an authority that was given as --trust."
        ) from error


def _name(organization: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, organization)])


def _draft(name: x509.Name, key: ec.EllipticCurvePrivateKey, *, authority: bool) -> x509.CertificateBuilder:
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=authority,
        crl_sign=False,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(name)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(datetime(1970, 1, 1, tzinfo=UTC))
        .not_valid_after(datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC))
        .add_extension(x509.BasicConstraints(ca=authority, path_length=None), critical=True)
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _identity(certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> Identity:
    return Identity(
        certificate.public_bytes(Encoding.PEM).decode(),
        key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()).decode(),
    )
