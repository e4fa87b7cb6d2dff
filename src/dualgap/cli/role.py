"""Run one node of a cluster until SIGTERM or SIGINT."""

import argparse
import os
import re
from pathlib import Path

from dualgap.cluster.settings import (
    NODE_ENVIRONMENT,
    NodeSettings,
    format_sqlite_endpoint,
    validate_thread_count,
)
from dualgap.errors import InvalidInputError
from dualgap.files.locations import resolve_directory
from dualgap.runtime.parallel import count_cores
from dualgap.transport.addresses import (
    get_advertised_address,
    is_loopback_host,
    is_wildcard_host,
    parse_address,
)

DEFAULT_PORTS = {"coordinator": 7400, "server": 7401, "worker": 7402, "metadata": 7403}
MIN_MEMORY_LIMIT = 500 * 10**6
IMPORT_DIRECTORY_HELP = "the only directory or URI that `dualgap import --on-workers` may read"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    role = parser.get_default("command")
    parser.set_defaults(import_directory=None, peer_ports=None, ready_port=None, threads=None)
    parser.set_defaults(memory_limit=None)
    parser.add_argument(
        "--data-directory",
        type=Path,
        required=True,
        metavar="DIR",
        help="this node's own directory, created if necessary",
    )
    parser.add_argument(
        "--listen",
        default=f"127.0.0.1:{DEFAULT_PORTS[role]}",
        metavar="HOST:PORT",
        help="any host but loopback needs --tls-directory or --insecure (default: %(default)s)",
    )
    parser.add_argument(
        "--advertise",
        metavar="HOST:PORT",
        help="the address that others connect to (default: --listen, or for 0.0.0.0 the host name)",
    )
    parser.add_argument(
        "--metadata-endpoints",
        metavar="URL,...",
        help="the URLs of all metadata nodes, or sqlite:///PATH for a cluster on one machine",
    )
    parser.add_argument(
        "--zone", default="", metavar="NAME", help="failure domain; replicas go to distinct zones"
    )
    parser.add_argument(
        "--node-id", metavar="ID", help="unique in the cluster (default: ROLE-HOST-PORT)"
    )
    security = parser.add_mutually_exclusive_group()
    security.add_argument(
        "--tls-directory", type=Path, metavar="DIR", help="the node credential from `dualgap certs`"
    )
    security.add_argument(
        "--insecure",
        action="store_true",
        help="listen without TLS: everyone who can connect has full access",
    )
    if role == "worker":
        parser.add_argument(
            "--threads", type=int, metavar="T", help="default: the cores that this process may use"
        )
        parser.add_argument(
            "--memory-limit",
            type=parse_byte_count,
            metavar="SIZE",
            help="such as 24GB or 512MiB; rows beyond it are read from the disk in each round "
            "(default: the machine's or the container's memory)",
        )
        parser.add_argument("--import-directory", metavar="DIR", help=IMPORT_DIRECTORY_HELP)
    elif role == "metadata":
        parser.add_argument(
            "--peer-ports",
            type=parse_ports,
            metavar="PORT,...",
            help="Raft ports, in the order of --metadata-endpoints (default: each port plus 1)",
        )
        parser.add_argument(
            "--ready-port", type=int, metavar="PORT", help="serves /v1/ready (default: port + 50)"
        )


def parse_ports(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split(",")))


def parse_byte_count(text: str) -> int:
    """As in Kubernetes, G and GB are 10^9 bytes, and Gi and GiB are 2^30."""
    match = re.fullmatch(r"(\d+(?:\.\d+)?) ?(?:([kmgt])(i?))?b?", text.lower())
    if match:
        exponent = " kmgt".index(match[2] or " ")
        byte_count = int(float(match[1]) * (1024 if match[3] else 1000) ** exponent)
        if byte_count >= MIN_MEMORY_LIMIT:
            return byte_count
    raise argparse.ArgumentTypeError(
        f"expected a size of at least 500MB, such as 24GB or 512MiB, got {text!r}"
    )


def create_node_settings(arguments: argparse.Namespace) -> NodeSettings:
    host, port = parse_address(arguments.listen)
    if not (is_loopback_host(host) or arguments.tls_directory or arguments.insecure):
        raise InvalidInputError(
            f"--listen {arguments.listen} is not a loopback address, so it needs --tls-directory "
            "(see `dualgap certs`) or --insecure"
        )
    advertise = arguments.advertise or get_advertised_address(arguments.listen)
    advertised_host, advertised_port = parse_address(advertise)
    if is_wildcard_host(advertised_host) or 0 in (port, advertised_port):
        raise InvalidInputError(
            f"other nodes cannot connect to --listen {arguments.listen} --advertise {advertise}"
        )
    validate_thread_count(arguments.threads)
    return NodeSettings(
        role=arguments.command,
        data_directory=arguments.data_directory.resolve(),
        listen=arguments.listen,
        advertise=advertise,
        metadata_endpoints=_resolve_endpoints(arguments),
        core_count=count_cores(),
        node_id=arguments.node_id,
        zone=arguments.zone,
        tls_directory=arguments.tls_directory and arguments.tls_directory.resolve(),
        import_directory=None
        if arguments.import_directory is None
        else resolve_directory(arguments.import_directory),
        peer_ports=arguments.peer_ports,
        ready_port=arguments.ready_port,
        thread_count=arguments.threads or count_cores(),
        memory_limit=arguments.memory_limit,
        is_insecure=arguments.insecure,
    )


def _resolve_endpoints(arguments: argparse.Namespace) -> tuple[str, ...]:
    if arguments.metadata_endpoints:
        return tuple(url.strip().rstrip("/") for url in arguments.metadata_endpoints.split(","))
    if arguments.command == "coordinator":
        return (format_sqlite_endpoint(arguments.data_directory),)
    raise InvalidInputError(
        "--metadata-endpoints is required: the URLs of all metadata nodes, or the sqlite:///PATH "
        "that a coordinator logs when it starts"
    )


def run_command(arguments: argparse.Namespace) -> None:
    settings = create_node_settings(arguments)
    os.environ.update(NODE_ENVIRONMENT)
    from dualgap.cluster.node_process import run_node  # NumPy reads the environment on import.

    run_node(settings)
