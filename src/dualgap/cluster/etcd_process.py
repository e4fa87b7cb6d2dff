"""The settings, command line and process of one etcd member."""

import asyncio
import contextlib
import functools
import logging
import os
import re
import shutil
import socket
import subprocess
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from dualgap.cluster.guarded_directory import create_temporary_directory
from dualgap.cluster.processes import kill_on_parent_exit
from dualgap.cluster.settings import NodeSettings
from dualgap.consensus.etcd_gateway import GATEWAY_HOST
from dualgap.consensus.metadata import MAX_VOTER_COUNT, MIN_VOTER_COUNT
from dualgap.errors import InvalidInputError
from dualgap.runtime.tasks import TaskSet
from dualgap.transport.addresses import format_address, parse_address
from dualgap.transport.owner_proxy import run_owner_proxy
from dualgap.transport.tls import AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE

logger = logging.getLogger(__name__)

# 3.4 is no longer maintained, and is accepted for existing clusters.
SUPPORTED_MINOR_VERSIONS = range(4, 8)
_VERSION_ADVICE = "install etcd 3.5 to 3.7 (Debian: etcd-server)"
# Far enough from the client port for members that share a host.
READY_PORT_OFFSET = 50
# etcd requires that the name of a Unix socket has the form HOST:PORT.
CLIENT_SOCKET, PEER_SOCKET = "client:0", "peer:0"
SOCKET_CHECK_INTERVAL = 1.0
# etcd has this many checks to create its sockets, which it does before it reads its data.
SOCKET_CREATION_CHECK_COUNT = 30


@dataclass(frozen=True)
class EtcdSettings(NodeSettings):
    """The addresses of a metadata node. A Raft port is by default the client port plus 1."""

    def __post_init__(self) -> None:
        endpoints, count = self.metadata_endpoints, len(self.metadata_endpoints)
        valid_endpoints = {
            url for url in endpoints if re.fullmatch(rf"{self.scheme}://[^/]+:\d+", url)
        }
        is_complete = len(valid_endpoints) == count and count in (MIN_VOTER_COUNT, MAX_VOTER_COUNT)
        if not is_complete or self.endpoint not in endpoints:
            raise InvalidInputError(
                f"--metadata-endpoints must be {MAX_VOTER_COUNT} or {MIN_VOTER_COUNT} distinct "
                f"{self.scheme}://HOST:PORT that include this member, {self.endpoint}; "
                f"got {','.join(endpoints)!r}"
            )
        if self.peer_ports is not None and len(self.peer_ports) != count:
            raise InvalidInputError(f"--peer-ports needs {count} ports, got {self.peer_ports}")
        if len({*endpoints, *self.peer_urls}) != 2 * count:
            raise InvalidInputError(
                f"peer URLs {','.join(self.peer_urls)} overlap each other or a client URL: "
                "set --peer-ports"
            )

    @property
    def scheme(self) -> str:
        return "http" if self.tls_directory is None else "https"

    @property
    def endpoint(self) -> str:
        return f"{self.scheme}://{self.advertise}"

    @property
    def peer_urls(self) -> list[str]:
        parts = [endpoint.rpartition(":") for endpoint in self.metadata_endpoints]
        ports = self.peer_ports or [int(port) + 1 for _, _, port in parts]
        return [f"{prefix}:{port}" for (prefix, _, _), port in zip(parts, ports, strict=True)]

    @property
    def initial_peer_urls(self) -> list[str]:
        """The members that form a new cluster. Its id derives from them, also after growth."""
        return self.peer_urls[:MIN_VOTER_COUNT]

    @property
    def peer_url(self) -> str:
        return self.peer_urls[self.metadata_endpoints.index(self.endpoint)]

    @property
    def peer_port(self) -> int:
        return parse_address(urlsplit(self.peer_url).netloc)[1]

    @property
    def etcd_directory(self) -> Path:
        return self.data_directory / "etcd"

    def resolve_listen_address(self) -> tuple[str, int]:
        """Return listen as an IP address and a port, because etcd does not bind to host names."""
        results = socket.getaddrinfo(*parse_address(self.listen), type=socket.SOCK_STREAM)
        host, port, *_ = min(results)[4]  # IPv4 sorts first.
        return str(host), int(port)


def _find_executable() -> str:
    if (path := shutil.which("etcd")) is None:
        raise InvalidInputError(f"etcd is not on PATH: {_VERSION_ADVICE}")
    return os.path.abspath(path)


def parse_minor_version(text: str) -> int | None:
    match = re.search(r"(?<![\d.])3\.(\d+)\.\d", text)
    return int(match[1]) if match else None


def _run_version_command(command: Sequence[str]) -> int:
    """Return the minor version. etcd parses all other flags before it prints that and exits."""
    try:
        result = subprocess.run(
            [*command, "--version"], capture_output=True, text=True, env=_build_environment()
        )
    except OSError as error:
        raise InvalidInputError(f"cannot run {command[0]}: {error}; {_VERSION_ADVICE}") from error
    line = (result.stderr if result.returncode else result.stdout).partition("\n")[0]
    version = parse_minor_version(line)
    if result.returncode or version is None or version not in SUPPORTED_MINOR_VERSIONS:
        raise InvalidInputError(f"{command[0]} is not supported ({line!r}): {_VERSION_ADVICE}")
    return version


def read_minor_version() -> int:
    """Raise InvalidInputError unless the etcd on PATH has a supported version."""
    return _run_version_command([_find_executable()])


def validate_command(settings: EtcdSettings) -> int:
    """Like read_minor_version, and also require that etcd accepts the member's flags."""
    return _run_version_command(_build_command(settings, ()))


def _build_command(settings: EtcdSettings, existing_peer_urls: Sequence[str]) -> list[str]:
    host, port = settings.resolve_listen_address()
    peer_urls = existing_peer_urls or settings.initial_peer_urls
    options: dict[str, object] = {
        "name": urlsplit(settings.peer_url).netloc,
        "data-dir": settings.etcd_directory,
        "listen-client-urls": f"{settings.scheme}://{format_address(host, port)}",
        "listen-peer-urls": f"{settings.scheme}://{format_address(host, settings.peer_port)}",
        "advertise-client-urls": settings.endpoint,
        "initial-advertise-peer-urls": settings.peer_url,
        "initial-cluster": ",".join(f"{urlsplit(url).netloc}={url}" for url in peer_urls),
        "initial-cluster-state": "existing" if existing_peer_urls else "new",
        "pre-vote": "true",
        "auto-compaction-mode": "revision",
        "auto-compaction-retention": 1000,
        "snapshot-count": 10000,
        # etcd's check refuses membership changes for 5 s after any peer reconnects. The
        # supervisor instead commits a transaction on the other members while its own is stopped.
        "strict-reconfig-check": "false",
        "host-whitelist": GATEWAY_HOST,
        "logger": "zap",
        "log-level": "error",
    }
    if settings.is_owner_only:
        options["listen-client-urls"] = f"unix://{CLIENT_SOCKET}"
        options["listen-peer-urls"] = f"unix://{PEER_SOCKET}"
    if settings.tls_directory is not None:
        stage = "experimental-" if read_minor_version() < 6 else ""
        options[f"{stage}peer-skip-client-san-verification"] = "true"
        for prefix in "", "peer-":
            options[f"{prefix}client-cert-auth"] = "true"
            options[f"{prefix}trusted-ca-file"] = settings.tls_directory / AUTHORITY_FILE
            options[f"{prefix}cert-file"] = settings.tls_directory / CERTIFICATE_FILE
            options[f"{prefix}key-file"] = settings.tls_directory / KEY_FILE
    return [_find_executable(), *(f"--{name}={value}" for name, value in options.items())]


def _build_environment() -> dict[str, str]:
    """etcd exits if an ETCD_ variable repeats a flag, and sends Raft messages to HTTP_PROXY."""
    excluded = re.compile(r"ETCD_(?!UNSUPPORTED_ARCH).*|.*_PROXY", re.IGNORECASE)
    return {name: value for name, value in os.environ.items() if not excluded.fullmatch(name)}


@contextlib.contextmanager
def _forward_ports(settings: EtcdSettings) -> Iterator[Path | None]:
    """Listen in place of etcd, which cannot check user ids, and yield its sockets' directory.

    That is not the data directory, because many programs fail to copy a socket.
    """
    if not settings.is_owner_only:
        yield None
        return
    host, port = settings.resolve_listen_address()
    with (
        create_temporary_directory() as directory,
        run_owner_proxy(format_address(host, port), directory / CLIENT_SOCKET),
        run_owner_proxy(format_address(host, settings.peer_port), directory / PEER_SOCKET),
    ):
        yield directory


async def _monitor_sockets(directory: Path, process: subprocess.Popen[bytes]) -> None:
    """Renew the sockets' timestamps for cleaners of $TMPDIR, and kill etcd if one is removed."""
    remaining_check_count = SOCKET_CREATION_CHECK_COUNT
    while remaining_check_count:
        await asyncio.sleep(SOCKET_CHECK_INTERVAL)
        try:
            for path in directory, directory / CLIENT_SOCKET, directory / PEER_SOCKET:
                os.utime(path)
            remaining_check_count = 1
        except OSError:
            remaining_check_count -= 1
    logger.warning("etcd_socket_missing directory=%s", directory)
    process.kill()


@contextlib.contextmanager
def run_etcd(
    settings: EtcdSettings, existing_peer_urls: Sequence[str]
) -> Iterator[subprocess.Popen[bytes]]:
    """Run etcd until the context exits or, on Linux, until the calling thread is killed.

    existing_peer_urls are the members of the cluster to join, or empty for any other start.
    """
    with (
        _forward_ports(settings) as socket_directory,
        subprocess.Popen(
            _build_command(settings, existing_peer_urls),
            stdin=subprocess.DEVNULL,
            cwd=socket_directory,
            env=_build_environment(),
            preexec_fn=functools.partial(kill_on_parent_exit, os.getpid()),
        ) as process,
        TaskSet() as tasks,
    ):
        if socket_directory is not None:
            tasks.start_background_task(_monitor_sockets(socket_directory, process))
        try:
            yield process
        finally:
            process.kill()  # etcd has synced everything that it acknowledged.
