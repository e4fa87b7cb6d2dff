"""Mutual TLS, and the access level that a peer's certificate grants.

One authority signs node credentials and another signs operator and reader credentials. Callers and
etcd trust only the first, so a client credential can neither impersonate a node nor reach etcd.
"""

import asyncio
import contextlib
import ssl
from dataclasses import dataclass
from pathlib import Path

from dualgap.errors import InvalidInputError
from dualgap.runtime.fork_locks import delay_forks
from dualgap.transport.calls import Access

AUTHORITY_FILE = "ca.pem"
CLIENT_AUTHORITY_FILE = "client-ca.pem"
CERTIFICATE_FILE = "certificate.pem"
KEY_FILE = "key.pem"


class _ClientSslObject(ssl.SSLObject):
    def do_handshake(self) -> None:
        """OpenSSL holds global locks without the GIL, which a forked child would inherit."""
        with delay_forks():
            super().do_handshake()


@dataclass
class TlsContext:
    client: ssl.SSLContext
    server: ssl.SSLContext
    directory: Path | None = None

    def reload_client(self) -> None:
        """Use the current files for later calls, unless they are only partly replaced."""
        if self.directory is not None:
            with contextlib.suppress(InvalidInputError):
                self.client = load_tls(self.directory).client


@delay_forks()
def load_tls(directory: Path) -> TlsContext:
    """Load one credential directory that `dualgap certs` has written."""
    client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # The node authority signs a single identity, which every node has, at any address.
    client.check_hostname = False
    client.sslobject_class = _ClientSslObject
    server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server.num_tickets = 0  # No caller resumes a session.
    try:
        for context in (client, server):
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.verify_mode = ssl.CERT_REQUIRED
            context.load_cert_chain(directory / CERTIFICATE_FILE, directory / KEY_FILE)
            context.load_verify_locations(directory / AUTHORITY_FILE)
        server.load_verify_locations(directory / CLIENT_AUTHORITY_FILE)
    except OSError as error:
        raise InvalidInputError(
            f"TLS directory {directory} needs {AUTHORITY_FILE}, {CLIENT_AUTHORITY_FILE}, "
            f"{CERTIFICATE_FILE} and {KEY_FILE} from `dualgap certs`: {error}"
        ) from error
    return TlsContext(client, server, directory.absolute())


def read_credential(directory: Path) -> list[bytes]:
    """Return the files of load_tls, for a caller that detects their replacement."""
    names = AUTHORITY_FILE, CLIENT_AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE
    return [(directory / name).read_bytes() for name in names]


def get_peer_access(transport: asyncio.BaseTransport) -> Access:
    """Return the level that the certificate's organizational unit names; NODE without TLS."""
    if transport.get_extra_info("sslcontext") is None:
        return Access.NODE
    unit = _get_peer_subject(transport).get("organizationalUnitName", "")
    return Access.__members__.get(unit.upper(), Access.READER)


def describe_peer(transport: asyncio.BaseTransport) -> str:
    """Return the peer's IP address, after its certificate's common name if it has one."""
    host = str((transport.get_extra_info("peername") or ["unknown"])[0])
    name = _get_peer_subject(transport).get("commonName")
    return f"{name} at {host}" if name else host


def _get_peer_subject(transport: asyncio.BaseTransport) -> dict[str, str]:
    certificate = transport.get_extra_info("peercert") or {}
    return dict(attribute for names in certificate.get("subject", ()) for attribute in names)
