"""Selects the MetadataStore implementation for a list of endpoints."""

import ssl
from collections.abc import Sequence
from pathlib import Path

from dualgap.consensus.metadata import MetadataStore
from dualgap.consensus.sqlite_store import SqliteStore
from dualgap.errors import InvalidInputError

SQLITE_SCHEME = "sqlite://"


def open_metadata_store(endpoints: Sequence[str], tls: ssl.SSLContext | None) -> MetadataStore:
    """endpoints is one sqlite:///absolute/path, or the client URLs of the etcd members."""
    if len(endpoints) == 1 and endpoints[0].startswith(f"{SQLITE_SCHEME}/"):
        return SqliteStore(Path(endpoints[0].removeprefix(SQLITE_SCHEME)))
    scheme = "http://" if tls is None else "https://"
    if not endpoints or not all(endpoint.startswith(scheme) for endpoint in endpoints):
        raise InvalidInputError(
            f"--metadata-endpoints must be one sqlite:///PATH or a list of {scheme}HOST:PORT "
            f"(https if and only if --tls-directory is given), got {','.join(endpoints)!r}"
        )
    from dualgap.consensus.etcd_store import EtcdStore  # aiohttp is slow to import.

    return EtcdStore(endpoints, tls)
