"""Creates the certificate authorities and the three credentials of a cluster."""

import os
import secrets
import socket
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from dualgap.errors import ConflictError, InvalidInputError
from dualgap.transport.addresses import parse_ip_address
from dualgap.transport.calls import Access
from dualgap.transport.tls import AUTHORITY_FILE, CERTIFICATE_FILE, CLIENT_AUTHORITY_FILE, KEY_FILE

DEFAULT_VALIDITY_DAYS = 825
MAX_VALIDITY_DAYS = 36_500
CLOCK_SKEW_ALLOWANCE = timedelta(days=1)


@dataclass(frozen=True)
class _Credential:
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey


def create_certificates(
    directory: Path, hosts: Sequence[str] = (), validity_days: int = DEFAULT_VALIDITY_DAYS
) -> dict[Access, Path]:
    """Write a self-contained TLS directory for each access level, and return their paths.

    hosts are the names and IP addresses at which etcd members and HTTP clients verify a node.
    The keys of the authorities are discarded, so no further credential can ever be signed.
    """
    if not 1 <= validity_days <= MAX_VALIDITY_DAYS:
        raise InvalidInputError(f"--days must be 1 to {MAX_VALIDITY_DAYS}, got {validity_days}")
    all_hosts = dict.fromkeys(["localhost", "127.0.0.1", "::1", socket.gethostname(), *hosts])
    host_names = x509.SubjectAlternativeName(map(_encode_host, all_hosts))
    node_authority = _create_credential("node authority", None, validity_days)
    client_authority = _create_credential("client authority", None, validity_days)
    directories = {
        Access.NODE: directory,
        Access.OPERATOR: directory / "operator",
        Access.READER: directory / "reader",
    }
    contents: dict[Path, bytes] = {}
    for access, path in directories.items():
        if access is Access.NODE:
            credential = _create_credential("node", node_authority, validity_days, host_names)
        else:
            credential = _create_credential(access.name.lower(), client_authority, validity_days)
        contents[path / KEY_FILE] = credential.key.private_bytes(
            Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()
        )
        for name, source in (
            (CERTIFICATE_FILE, credential),
            (AUTHORITY_FILE, node_authority),
            (CLIENT_AUTHORITY_FILE, client_authority),
        ):
            contents[path / name] = source.certificate.public_bytes(Encoding.PEM)
    _write_private_files(contents)
    return directories


def is_node_credential(directory: Path) -> bool:
    certificate = x509.load_pem_x509_certificate((directory / CERTIFICATE_FILE).read_bytes())
    purposes = certificate.extensions.get_extension_for_class(x509.ExtendedKeyUsage).value
    return ExtendedKeyUsageOID.SERVER_AUTH in purposes


def _encode_host(host: str) -> x509.GeneralName:
    if ip_address := parse_ip_address(host):
        return x509.IPAddress(ip_address)
    if not host or not host.isascii() or any(character in host for character in ":/, "):
        raise InvalidInputError(f"--hosts entry {host!r} is not a host name or an IP address")
    return x509.DNSName(host)


def _create_credential(
    unit: str,
    authority: _Credential | None,
    validity_days: int,
    host_names: x509.SubjectAlternativeName | None = None,
) -> _Credential:
    """Without authority the result is an authority. Only with host_names can it serve."""
    key = ec.generate_private_key(ec.SECP256R1())
    signing_key = authority.key if authority else key
    is_authority = authority is None
    subject = x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, unit),
            x509.NameAttribute(NameOID.COMMON_NAME, f"dualgap {unit} {secrets.token_hex(4)}"),
        ]
    )
    key_usage = x509.KeyUsage(
        digital_signature=not is_authority,
        key_cert_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        crl_sign=False,
        encipher_only=False,
        decipher_only=False,
    )
    now = datetime.now(UTC)
    builder = (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(authority.certificate.subject if authority else subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + timedelta(days=validity_days))
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(signing_key.public_key()),
            critical=False,
        )
    )
    purposes = [ExtendedKeyUsageOID.CLIENT_AUTH]
    if host_names is not None:
        builder = builder.add_extension(host_names, critical=False)
        purposes.append(ExtendedKeyUsageOID.SERVER_AUTH)
    if not is_authority:
        builder = builder.add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
    return _Credential(builder.sign(signing_key, hashes.SHA256()), key)


def _write_private_files(contents: dict[Path, bytes]) -> None:
    for path in contents:
        if path.exists():
            raise ConflictError(f"{path} exists; new credentials need a new --directory")
    try:
        for path, content in contents.items():
            path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
                file.write(content)
    except OSError as error:
        raise InvalidInputError(f"cannot write the credentials: {error}") from error
